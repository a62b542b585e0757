//! The `pawl` program as real processes on loopback, with the `redis` crate as the client.

mod bench;
mod cuts;
mod dev;
mod intruders;
mod library;
mod logins;
mod lost;
mod manifests;
mod notaries;
mod operating;
mod overload;
mod proxy;
mod revocation;
mod rollback;
mod stalls;
mod support;
mod upgrade;
