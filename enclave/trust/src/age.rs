//! How old a TCP connection is when it is accepted.
//!
//! A client may send as soon as its SYN has been answered. The network can hold what it sends together with the
//! end of the handshake, and the server is given the connection only when that arrives.

use std::os::fd::{AsFd, AsRawFd};

use pawl_core::Micros;

/// The time since the client's SYN was answered, for a socket on which nothing has been sent. It is as long as can
/// be if the kernel has answered twice, since it does not say when it first did, and 0 if it says nothing.
pub fn connection_age(socket: &impl AsFd) -> Micros {
    let info = tcp_info(socket);
    if info.tcpi_total_retrans > 0 {
        return Micros::MAX;
    }
    // The handshake is the only round trip so far, and the second clock starts at its end.
    Micros::from(info.tcpi_rtt) + 1_000 * Micros::from(info.tcpi_last_data_sent)
}

/// All zero if the call fails. Neither the standard library, `rustix` nor `socket2` has it.
#[allow(unsafe_code)]
fn tcp_info(socket: &impl AsFd) -> libc::tcp_info {
    let (socket, mut length) =
        (socket.as_fd().as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the struct is all integers, so any bytes are a valid one, and at most `length` are written.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length);
        info
    }
}
