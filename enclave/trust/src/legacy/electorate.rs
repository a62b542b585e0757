//! The voters on leases, as manifests 3 to 5 had them.
//!
//! Signatures cover these fields in this order, so they must never change.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Epoch, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(crate) struct Electorate {
    number: u64,
    generation: Epoch,
    voters: Vec<Voter>,
    next_voters: Vec<Voter>,
    roll: Vec<(NodeId, ProcessNumber)>,
    admitted: Vec<(NodeId, ProcessNumber)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
struct Voter {
    node: NodeId,
    votes: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
struct ProcessNumber {
    epoch: Epoch,
    number: u64,
    tiebreak: u64,
}
