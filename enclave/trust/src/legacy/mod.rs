//! Readers of what earlier releases stored.

pub(crate) mod access;
pub(crate) mod electorate;
pub(crate) mod manifest;
