//! What the kernel is asked to do for a TCP connection, and what only it knows of one.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use pawl_core::{BRIEF_WAIT, DEADLINE, HEALING, Micros};
use rustix::time::{ClockId, clock_gettime};
use socket2::{SockRef, TcpKeepalive};

/// For each connection of a node or a proxy. Replies leave at once, and the connection is freed if the
/// machine at its other end has lost power.
pub fn prepare_connection(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(300)))
}

/// The time since the client's SYN was answered, for a socket on which nothing has been sent. It is as long as can
/// be if the kernel has answered twice, since it does not say when it first did, and 0 if it says nothing.
///
/// A client may send as soon as its SYN has been answered. The network can hold what it sends together with the
/// end of the handshake, and the server is given the connection only when that arrives.
pub fn connection_age(socket: &impl AsFd) -> Micros {
    let info = tcp_info(socket);
    if info.tcpi_total_retrans > 0 {
        return Micros::MAX;
    }
    // The handshake is the only round trip so far, and the second clock starts at its end.
    Micros::from(info.tcpi_rtt) + 1_000 * Micros::from(info.tcpi_last_data_sent)
}

/// By [`kernel_time`]. See [`connection_age`].
pub fn connection_began_at(socket: &impl AsFd) -> Micros {
    kernel_time().saturating_sub(connection_age(socket))
}

/// The clock by which the kernel times a handshake. It is read without the C library, which may give this process another.
pub fn kernel_time() -> Micros {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as Micros * 1_000_000 + now.tv_nsec as Micros / 1_000
}

/// Keeps a connection whose commands have ended open, until its replies have left. Linux resets a closed socket that
/// has input or is sent any, and drops what it has not delivered.
#[derive(Default)]
pub struct Linger {
    /// How many bytes its client had taken, and since when.
    progress: Option<(u64, Micros)>,
}

impl Linger {
    /// Whether to ask again in a moment, and not to close the socket yet. No event says that a reply has left.
    /// It discards the input, since a client may read nothing until it has sent all.
    pub fn goes_on(&mut self, socket: &impl AsFd, now: Micros) -> bool {
        // The exit may be what closes it.
        stop_frequent_probes(socket);
        let scratch = &mut [MaybeUninit::uninit(); 64 << 10];
        for _ in 0..16 {
            if !SockRef::from(socket)
                .recv_with_flags(scratch, libc::MSG_DONTWAIT)
                .is_ok_and(|it| it > 0)
            {
                break;
            }
        }
        let taken = tcp_info(socket).tcpi_bytes_acked;
        self.progress.take_if(|(before, _)| *before != taken);
        let (_, since) = *self.progress.get_or_insert((taken, now));
        is_delivering(socket) && now < since + HEALING
    }
}

/// Whether some bytes that were written have yet to be sent, or may have to be sent again. The kernel drops
/// them if the socket is closed and the other end sends anything that is not read. Those that have left
/// on a link that is losing nothing do not count, since their acknowledgement may be 40 ms late.
/// Nor do those for a machine that owes an acknowledgement, and has gone silent.
fn is_delivering(socket: &impl AsFd) -> bool {
    const ESTABLISHED: u8 = 1;
    const CLOSE_WAIT: u8 = 8;
    const UNTROUBLED: u8 = 0;
    let info = tcp_info(socket);
    let is_heard = 1_000 * Micros::from(info.tcpi_last_ack_recv) < BRIEF_WAIT;
    matches!(info.tcpi_state, ESTABLISHED | CLOSE_WAIT)
        && (is_heard || info.tcpi_unacked == 0)
        && (info.tcpi_notsent_bytes > 0
            || (info.tcpi_unacked > 0 && info.tcpi_ca_state != UNTROUBLED))
}

/// Whether the other end has stopped acknowledging what is sent to it. One that does not read is heard only
/// when it sends, or answers a probe of its full window. The socket must [`Linger`] before it is closed.
pub fn has_gone_silent(socket: &impl AsFd) -> bool {
    let info = tcp_info(socket);
    let unheard_for = 1_000 * Micros::from(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv));
    let is_window_full = info.tcpi_notsent_bytes > 0 && info.tcpi_unacked == 0;
    if is_window_full {
        // TCP would probe ever more seldom.
        limit_probe_interval(socket, 1_000);
    }
    (info.tcpi_retransmits > 0 && unheard_for >= BRIEF_WAIT)
        || (is_window_full && unheard_for >= DEADLINE)
}

/// Undoes what [`has_gone_silent`] has set. Linux resets a closed socket once its probes have slowed to their limit,
/// which at a second would lose the replies of a client that is only busy.
fn stop_frequent_probes(socket: &impl AsFd) {
    const KERNELS_DEFAULT_MS: libc::c_int = 120_000;
    limit_probe_interval(socket, KERNELS_DEFAULT_MS);
}

/// Older kernels lack the option, and none takes less than a second.
#[allow(unsafe_code)]
fn limit_probe_interval(socket: &impl AsFd, most_ms: libc::c_int) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let socket = socket.as_fd().as_raw_fd();
    let (place, length) = ((&raw const most_ms).cast(), size_of_val(&most_ms) as libc::socklen_t);
    // SAFETY: the kernel only reads `length` bytes of `most_ms`.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, place, length) };
}

/// How far the bytes that were written to a socket have got.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delivery {
    pub bytes_acked: u64,
    /// Those that have left, and are not acknowledged.
    pub segments: u32,
    pub has_unsent: bool,
    pub least_round_trip: Micros,
    /// The time since the last acknowledgement.
    pub unheard_for: Micros,
    pub is_reset: bool,
}

impl Delivery {
    pub fn of(socket: &impl AsFd) -> Delivery {
        const CLOSE: u8 = 7;
        let info = tcp_info(socket);
        Delivery {
            bytes_acked: info.tcpi_bytes_acked,
            segments: info.tcpi_unacked,
            has_unsent: info.tcpi_notsent_bytes > 0,
            least_round_trip: info.tcpi_min_rtt.into(),
            unheard_for: 1_000 * Micros::from(info.tcpi_last_ack_recv),
            is_reset: info.tcpi_state == CLOSE,
        }
    }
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
