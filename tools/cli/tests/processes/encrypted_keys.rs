//! The operator's keys, under a passphrase.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::rotation::files_in;
use crate::support::*;

#[test]
fn commands_work_with_encrypted_keys_and_no_plain_copy_is_left() {
    let (cluster, scratch) = (launch(), tempfile::NamedTempFile::new().unwrap());
    let (dir, keys) = (&cluster.dir(), cluster.dir().join("operator/keys.json"));
    fs::write(&scratch, "\u{feff}open sesame\r\n").unwrap();
    let by_file = ("PAWL_PASSPHRASE_FILE", scratch.path().to_str().unwrap());
    let (typed, changed) = (("PAWL_PASSPHRASE", "open sesame"), ("PAWL_NEW_PASSPHRASE", "other"));
    fs::copy(&keys, dir.join("operator/.tmpCrash")).unwrap();
    let mut plain_file = File::open(&keys).unwrap();

    assert_says(&run(dir, "encrypt-keys", &[]).unwrap_err(), "PAWL_PASSPHRASE_FILE");
    run(dir, "encrypt-keys", &[by_file]).unwrap();
    let mut left = Vec::new();
    plain_file.read_to_end(&mut left).unwrap();
    assert!(!left.is_empty() && left.iter().all(|&byte| byte == 0));
    assert_says(&run(dir, "stop", &[]).unwrap_err(), "need a passphrase");
    let wrong = run(dir, "stop", &[("PAWL_PASSPHRASE", "open barley")]);
    assert_says(&wrong.unwrap_err(), "the passphrase is wrong");
    run(&dir.join("observer"), "status", &[]).unwrap();

    let as_an_editor_saves_it = fs::read_to_string(&keys).unwrap().replace('\n', "\r\n");
    fs::write(&keys, format!("\u{feff}{as_an_editor_saves_it}")).unwrap();
    run(dir, "rotate-keys --yes", &[typed]).unwrap();
    assert_no_plain_keys(dir);
    run(dir, "encrypt-keys", &[typed, changed]).unwrap();
    run(dir, "encrypt-keys --decrypt", &[("PAWL_PASSPHRASE", "other")]).unwrap();
    succeeds(&cluster, "rotate-keys --finish --yes");
}

#[test]
fn a_plan_can_be_encrypted_from_the_start() {
    let (dir, given) = (tempfile::tempdir().unwrap(), [("PAWL_PASSPHRASE", "open sesame")]);
    run(dir.path(), "plan --encrypt-keys", &[]).unwrap_err();
    run(dir.path(), "plan --encrypt-keys", &given).unwrap();
    assert_no_plain_keys(dir.path());
    run(dir.path(), "user list", &given).unwrap();
}

fn assert_no_plain_keys(dir: &Path) {
    for file in files_in(dir) {
        let text = fs::read_to_string(&file).unwrap();
        assert!(!text.contains("signing_key") && !text.contains("sesame"), "{}", file.display());
    }
}

/// With no terminal. Gives what a failure printed.
fn run(dir: &Path, command: &str, variables: &[(&str, &str)]) -> Result<(), String> {
    let mut pawl = Command::new(PAWL);
    pawl.args(command.split(' ')).arg("--dir").arg(dir).envs(variables.iter().copied());
    let done = pawl.stdin(Stdio::null()).output().unwrap();
    if done.status.success() { Ok(()) } else { Err(String::from_utf8(done.stderr).unwrap()) }
}
