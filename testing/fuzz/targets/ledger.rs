//! The operator's own records: the ledger, the past epochs, a receipt and the values in `lost.json`.
//! What is read must be saved and read again unchanged.

#![no_main]

use pawl_core::StoredRecord;
use pawl_fuzz::{samples, seed, take_apart};
use pawl_operator_core::{Ledger, Past, Receipt};
use serde::Serialize;
use serde::de::DeserializeOwned;

const PAST: &str = r#"{"epochs":[{"first":1,"last":2,"cause":"resume","shards":"0-1,3","absent":[4]},
{"first":9,"last":9,"cause":{"redo":{"of":5}},"shards":"1","absent":[]}],
"erasures":[{"epoch":7,"shards":"0-1","prefixes":["a:"]}]}"#;
const RECEIPT: &str = r#"{"shards":[[{"epoch":1,"stop":5},{"epoch":9,"stop":null}]]}"#;

fn seeds() -> [String; 4] {
    let record = serde_json::to_string(&StoredRecord(samples::record())).unwrap();
    let vouch = r#"{"epoch":2,"members":[[1,3]],"digest":4,"era":1}"#;
    let ledger = format!(
        r#"{{"ballot":9,"stopped":4,"vouch":{vouch},"unvouched":[8],"past_resets":[{record}],"replaced_resets":{{"1":2}}}}"#
    );
    assert!(round_trip::<Ledger>(ledger.as_bytes()).is_some());
    assert!(round_trip::<Past>(PAST.as_bytes()).is_some());
    assert!(round_trip::<Receipt>(RECEIPT.as_bytes()).is_some());
    [ledger, PAST.into(), RECEIPT.into(), record]
}

libfuzzer_sys::fuzz_target!(init: seed!(seeds()), |text: &[u8]| {
    round_trip::<Ledger>(text);
    round_trip::<Past>(text);
    round_trip::<Receipt>(text);
    if let Some(StoredRecord(record)) = round_trip(text) {
        take_apart(&record);
    }
});

fn round_trip<T: Serialize + DeserializeOwned + PartialEq>(text: &[u8]) -> Option<T> {
    let read = serde_json::from_slice::<T>(text).ok()?;
    assert!(serde_json::from_slice::<T>(&serde_json::to_vec(&read).unwrap()).unwrap() == read);
    Some(read)
}
