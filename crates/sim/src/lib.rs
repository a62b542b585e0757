//! Three ways to drive the real protocol with no real I/O. All are built on one simulated [`Node`].
//!
//! - [`simulate`] runs a cluster through the faults that a seed chooses. It checks safety
//!   throughout, then stops the faults and demands progress.
//!
//! A broken promise is a panic, like a broken assertion in the protocol itself.

mod coverage;
mod dice;
mod disk;
mod node;
mod sweep;
mod world;

pub use coverage::{Coverage, Mark};
pub use disk::Image;
pub use node::Node;
pub use sweep::sweep;
pub use world::simulate;
