//! A close that waits behind unread commands, and shows only in the reset that answers a reply.

use pawl_core::{INTERVAL, LONGEST_UNREAD, Micros};
use pawl_resp::Activity;
use pawl_trust::Delivery;

use crate::node::{Client, encode};

const LATE: Micros = LONGEST_UNREAD + 1;
const ROUND_TRIP: Micros = 20_000;

/// Its first write ends at `now`, and the second waits for that.
fn after_a_reply(now: Micros, has_hung_up: bool, in_socket: usize) -> (Client, Activity) {
    let (mut client, mut activity) = (Client::new(), Activity::default());
    client.send(encode("SET a 1;SET a 2;TIME"));
    activity.set_busy(true, || 0);
    activity.pause_writes_if_unsure(&mut client.session, has_hung_up, || in_socket, now);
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
fn a_write_is_paused_only_if_its_client_may_have_given_up_unseen() {
    for (now, has_hung_up, in_socket, begun) in
        [(LATE, false, 1, 0), (LATE, true, 0, 0), (LATE, false, 0, 1), (LATE - 1, false, 1, 1)]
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
    activity.pause_writes_if_unsure(&mut client.session, false, || 1, LATE);
    (0..2).for_each(|_| client.apply(0));
    assert!(client.node.running.is_empty());
    let mut connection = (client, activity);
    assert!(review(&mut connection, Delivery::default(), LATE));
    assert!(connection.0.node.running.iter().all(|(.., it)| it.is_write()));
}
