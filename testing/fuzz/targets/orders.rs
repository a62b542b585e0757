//! The operator's signed orders. No bytes but those that were signed may pass the check.

#![no_main]

use std::sync::LazyLock;

use pawl_fuzz::samples::{self, PLAN};
use pawl_fuzz::{bytes, seed};
use pawl_trust::Signed;
use pawl_wire::Orders;

static GENUINE: LazyLock<Vec<u8>> = LazyLock::new(|| bytes(&PLAN.sign(samples::orders())));

libfuzzer_sys::fuzz_target!(init: seed!([&*GENUINE]), |input: &[u8]| {
    if let Ok(orders) = borsh::from_slice::<Signed<Orders>>(input) {
        assert_eq!(orders.verify(&PLAN.authority).is_ok(), input == *GENUINE);
    }
});
