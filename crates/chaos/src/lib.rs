//! Plays the hostile host to real Pawl processes, and judges the promises.

pub mod cluster;
