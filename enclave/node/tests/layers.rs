//! The node's modules form layers, in the order that `lib.rs` declares them, and no circle.

use std::fs;
use std::path::Path;

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src");

#[test]
fn each_module_uses_only_the_groups_before_it() {
    let root = fs::read_to_string(Path::new(SOURCE).join("lib.rs")).unwrap();
    let declared = |line: &'static str| line.strip_prefix("mod ")?.strip_suffix(';');
    let groups =
        root.leak().split("\n\n").map(|it| Vec::from_iter(it.lines().filter_map(declared)));
    let mut earlier = Vec::new();
    for group in groups {
        for module in &group {
            let source = source_of(&Path::new(SOURCE).join(module));
            for used in source.split("crate::").skip(1).flat_map(modules_named) {
                assert!(used == *module || earlier.contains(&used), "{module} uses {used}");
            }
        }
        earlier.extend(group);
    }
    assert!(earlier.contains(&"start"));
}

/// `path` is what follows `crate::`, which is one module or a list of them in braces.
fn modules_named(path: &str) -> Vec<&str> {
    match path.strip_prefix('{').and_then(|list| list.split_once('}')) {
        Some((list, _)) => list.split(',').map(str::trim).collect(),
        None => path.split([':', ';']).take(1).collect(),
    }
}

fn source_of(module: &Path) -> String {
    match fs::read_dir(module) {
        Ok(files) => files.map(|file| source_of(&file.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(module.with_extension("rs")).unwrap_or_default(),
    }
}
