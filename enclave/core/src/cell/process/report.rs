//! What a process says of itself, to its peers and to the operator.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ProcessId;
use crate::{Cells, CrashVector, ProcessNumber};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProcessReport {
    pub state: ProcessState,
    pub number: ProcessNumber,
    /// The id of its lists of voters.
    pub(crate) cells: u64,
    /// Empty, except to the operator.
    pub vector: CrashVector,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessState {
    Unadmitted,
    /// It does not ask to be admitted, since voters hear another process of its node.
    Duplicate,
    Admitted,
    /// It was admitted, and too few voters answer to say that it has not been replaced since.
    CutOff,
    /// It is not admitted, since voters know of a replacement of its node that its manifest lacks.
    Replaced,
}

impl ProcessState {
    pub const ALL: [ProcessState; 5] =
        [Self::Unadmitted, Self::Duplicate, Self::Admitted, Self::CutOff, Self::Replaced];

    /// If so it votes, though it may be cut off.
    pub fn was_admitted(self) -> bool {
        matches!(self, ProcessState::Admitted | ProcessState::CutOff)
    }

    pub fn name(self) -> &'static str {
        match self {
            ProcessState::Unadmitted => "unadmitted",
            ProcessState::Duplicate => "duplicate",
            ProcessState::Admitted => "admitted",
            ProcessState::CutOff => "cut_off",
            ProcessState::Replaced => "replaced",
        }
    }
}

impl ProcessReport {
    pub fn process(&self) -> ProcessId {
        self.number.process()
    }

    pub fn has(&self, cells: &Cells) -> bool {
        self.cells == cells.id()
    }

    /// For one whose check has not passed.
    pub fn cut_off(self) -> ProcessReport {
        let state = if self.state.was_admitted() { ProcessState::CutOff } else { self.state };
        ProcessReport { state, ..self }
    }

    pub fn without_vector(self) -> ProcessReport {
        ProcessReport { vector: CrashVector::default(), ..self }
    }
}
