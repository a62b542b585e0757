//! Timing, overload and what is known of other nodes. These steer requests, and decide no answer.

pub(crate) mod contests;
pub(crate) mod key_homes;
pub(crate) mod recent;
pub(crate) mod rounds;
pub(crate) mod timing;
pub(crate) mod view;
