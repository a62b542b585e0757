//! The `pawl` program as real processes on loopback, with the `redis` crate as the client.

mod advice;
mod audit_log;
mod backups;
mod bench;
mod clearings;
mod clone_safe;
mod company_authority;
mod contention;
mod cuts;
mod delegation;
mod dev;
mod direct;
mod encrypted_keys;
mod erase;
#[cfg(target_os = "linux")]
mod exhaustion;
#[cfg(target_os = "linux")]
mod full_disks;
mod hashes;
mod history;
mod intruders;
mod key_chains;
mod key_procedures;
mod late_orders;
mod late_writes;
mod leases;
mod library;
mod logins;
mod lost;
mod manifests;
mod moves;
mod notaries;
mod observer;
mod old_folders;
mod old_release;
mod one_core;
mod operating;
mod overload;
mod proxy;
mod races;
mod reach;
mod reset;
mod rest;
mod restores;
mod revocation;
mod rollback;
mod rotation;
mod signals;
mod stale_keys;
mod stalls;
mod stored;
mod support;
mod two_folders;
mod upgrade;
#[cfg(target_os = "linux")]
mod write_loops;
