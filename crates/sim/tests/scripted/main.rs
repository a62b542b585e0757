//! Runs that are spelled out step by step. Seeds find some of these once in a million, or never.
//!
//! Unless it says otherwise, each begins with five serving replicas that hold "old".
//! `tests/mutations/run` takes rules out of the protocol and sees these tests fail.

mod deciders;
mod epochs;
mod operator;
mod outages;
mod reads_and_writes;
mod removed_rules;
mod transfers;

use pawl_core::Outcome;

const WRITTEN: Outcome = Outcome::Written { existed: true };

fn value(text: &str) -> Option<String> {
    Some(text.into())
}
