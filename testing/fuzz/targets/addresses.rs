//! `addresses.toml`. What is read must be saved and read again unchanged.

#![no_main]

use std::fs;

use pawl_fuzz::samples::PLAN;
use pawl_fuzz::seed;
use pawl_trust::Addresses;

fn seeds() -> [String; 2] {
    let genuine = fs::read_to_string(PLAN.dir.join("node-0").join(Addresses::FILE)).unwrap();
    [genuine.replace("127.0.0.1", "[::1]"), genuine]
}

libfuzzer_sys::fuzz_target!(init: seed!(seeds()), |text: &[u8]| {
    fs::write(PLAN.dir.join(Addresses::FILE), text).unwrap();
    if let Ok(addresses) = Addresses::load(&PLAN.dir) {
        addresses.save(&PLAN.dir).unwrap();
        assert_eq!(Addresses::load(&PLAN.dir).unwrap(), addresses);
    }
});
