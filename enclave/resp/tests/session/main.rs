//! Sessions driven through their public interface, against registers in a map.

mod changes;
mod commands;
mod direct;
mod hang_ups;
mod hostile;
mod logins;
mod node;
mod ordering;
mod recording;
mod scans;
mod topology;
mod turns;
