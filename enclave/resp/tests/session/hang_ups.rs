//! What a close does to a connection's writes, even if it waits behind unread commands.

use pawl_core::{INTERVAL, LONGEST_UNREAD, Micros};
use pawl_resp::{Activity, HangUp};
use pawl_trust::Delivery;

use crate::node::{Client, encode};

const LATE: Micros = LONGEST_UNREAD + 1;
const ROUND_TRIP: Micros = 20_000;

/// Its first write ends at `now`, and the second waits for that.
fn after_a_reply(now: Micros, has_hung_up: bool, in_socket: usize) -> (Client, Activity) {
    let (mut client, mut activity) = (Client::new(), Activity::default());
    client.send(encode("PAWL.SET a 1 x;PAWL.SET a 2 y;TIME"));
    activity.set_busy(true, || 0);
    if has_hung_up {
        activity.on_hang_up(&mut client.session, HangUp::HalfOrFull, 0);
    }
    activity.pause_writes_if_unsure(&mut client.session, || in_socket, now);
    client.apply(0);
    (client, activity)
}

fn on_its_way(unheard_for: Micros) -> Delivery {
    Delivery { segments: 1, least_round_trip: ROUND_TRIP, unheard_for, ..Delivery::default() }
}

/// Says whether the second write has begun.
fn review((client, activity): &mut (Client, Activity), delivery: Delivery, now: Micros) -> bool {
    activity.review_pause(&mut client.session, true, delivery, now);
    client.session.resume(&mut client.node, &mut client.out);
    !client.node.running.is_empty()
}

#[test]
fn a_hang_up_refuses_the_writes_that_it_calls_off_whether_they_wait_or_are_unread() {
    let plain = ["SET a 1", "SET a 1 NX", "DEL a", "HSET a f 1", "HDEL a f", "DELIFEQ a 1"];
    let versioned = ["PAWL.SET a 1 x", "SET a x VERSION 1", "PAWL.DEL a 1", "PAWL.HSET a 1 f x"];
    for (hang_up, are_refused) in [
        (HangUp::Half, [false, false]),
        (HangUp::HalfOrFull, [true, false]),
        (HangUp::Full, [true, true]),
    ] {
        for (writes, is_refused) in [&plain[..], &versioned].into_iter().zip(are_refused) {
            for (write, between) in writes.iter().flat_map(|it| [(it, ""), (it, "SELECT 0;")]) {
                let mut client = Client::new();
                client.send(encode(&format!("GET a;{between}{write}")));
                Activity::default().on_hang_up(&mut client.session, hang_up, 0);
                client.apply(0);
                assert_eq!(client.node.running.is_empty(), is_refused, "{hang_up:?}: {write}");
                assert_eq!(client.settle().contains("-TRYAGAIN"), is_refused);
            }
        }
    }
}

#[test]
fn a_half_close_after_a_long_wait_is_giving_up() {
    for half in [HangUp::Half, HangUp::HalfOrFull] {
        for (first_seen, expected) in [(LATE - 1, half), (LATE, HangUp::Full)] {
            let (mut client, mut activity) = (Client::new(), Activity::default());
            activity.set_busy(true, || 0);
            for now in [first_seen, 2 * LATE] {
                activity.on_hang_up(&mut client.session, half, now);
            }
            assert_eq!(client.session.hang_up(), expected);
        }
    }
}

#[test]
fn a_connection_that_only_reads_is_not_looked_at() {
    let mut client = Client::new();
    client.send(encode("GET a;TIME"));
    let in_socket = || panic!("that takes a system call");
    Activity::default().pause_writes_if_unsure(&mut client.session, in_socket, 0);
    assert!(!client.session.are_writes_paused());
}

#[test]
fn a_write_is_paused_only_if_its_client_may_have_given_up_unseen() {
    for (now, has_hung_up, in_socket, begun) in
        [(LATE, false, 1, 0), (LATE, true, 0, 0), (LATE, false, 0, 1), (1, false, 1, 0)]
    {
        assert_eq!(after_a_reply(now, has_hung_up, in_socket).0.node.running.len(), begun);
    }
}

#[test]
fn it_begins_once_the_reply_is_acknowledged_or_has_had_time_to_draw_a_reset() {
    for (delivery, now) in
        [(Delivery::default(), LATE + ROUND_TRIP), (on_its_way(0), LATE + 2 * ROUND_TRIP)]
    {
        let mut connection = after_a_reply(LATE, false, 1);
        assert!(!review(&mut connection, on_its_way(0), LATE));
        assert!(!review(&mut connection, on_its_way(0), LATE + ROUND_TRIP));
        assert!(review(&mut connection, delivery, now));
    }
}

#[test]
fn it_is_refused_after_a_reset_however_late_that_comes() {
    let mut connection = after_a_reply(LATE, false, 1);
    for now in [LATE, LATE + 10 * ROUND_TRIP] {
        assert!(!review(&mut connection, on_its_way(INTERVAL), now));
    }
    let reset = Delivery { is_reset: true, ..Delivery::default() };
    assert!(!review(&mut connection, reset, 2 * LATE));
    assert!(connection.0.settle().starts_with("+OK\r\n-TRYAGAIN"));
}

#[test]
fn a_proxys_delete_of_several_keys_goes_on_after_a_pause_that_follows_its_reads() {
    let (mut client, mut activity) = (Client::new(), Activity::default());
    client.node.is_proxy = true;
    client.send(encode("DEL a b;TIME"));
    activity.set_busy(true, || 0);
    activity.pause_writes_if_unsure(&mut client.session, || 1, LATE);
    (0..2).for_each(|_| client.apply(0));
    assert!(client.node.running.is_empty());
    let mut connection = (client, activity);
    assert!(review(&mut connection, Delivery::default(), LATE));
    assert!(connection.0.node.running.iter().all(|(.., it)| it.is_write()));
}
