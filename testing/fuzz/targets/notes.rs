//! The keeper's notes. What is read must be saved and read again unchanged.

#![no_main]

use pawl_fuzz::seed;
use pawl_operator_core::Notes;

const GENUINE: &str =
    r#"[{"node":3,"process":[8,9],"epoch":1,"membership":0,"time":7,"positions":[[0,5],[2,6]]}]"#;

libfuzzer_sys::fuzz_target!(init: seed!([GENUINE.to_owned()]), |text: &[u8]| {
    if let Ok(notes) = serde_json::from_slice::<Notes>(text) {
        let saved = serde_json::to_vec(&notes).unwrap();
        assert_eq!(serde_json::from_slice::<Notes>(&saved).unwrap(), notes);
    }
});
