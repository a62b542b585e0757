//! Pages from a witness that is far away, each of which costs a long round trip.

use pawl_core::{MAX_HASH_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES, Outbox};

use super::*;

struct Links {
    distance: Micros,
    asked: Vec<(NodeId, Message)>,
}

impl Outbox for Links {
    fn send(&mut self, to: NodeId, pull: Message) {
        self.asked.push((to, pull));
    }

    fn distance_to(&self, _: NodeId) -> Micros {
        self.distance
    }
}

struct Trip {
    pull_bytes: usize,
    page_bytes: usize,
    /// Pages that were in flight together have the same.
    number: usize,
}

/// Refills an empty replica.
fn refill(distance: Micros, count: usize, size_of: fn(usize) -> (usize, usize)) -> Vec<Trip> {
    let record = |number| {
        let (key_bytes, value_bytes) = size_of(number);
        let key = format!("{number:0key_bytes$}");
        let value = vec![7; value_bytes];
        match value_bytes {
            ..=MAX_VALUE_BYTES => Record::new(key.as_bytes(), tag(1), Some(&value)),
            _ => Record::hash(key.as_bytes(), tag(1), &value, Default::default()),
        }
    };
    let records = Vec::from_iter((0..count).map(record));
    // Only the first witness has anything, so the second cannot make up for what the first one's pass missed.
    let mut peers = [(1, Rig::serving(1, &records)), (2, Rig::serving(2, &[]))];
    let reports = Vec::from_iter(peers.iter().map(|(node, peer)| (*node, peer.report())));
    let (mut rig, mut trips) = (Rig::recovering(ME, &[]), Vec::new());
    let mut links = Links { distance, asked: Vec::new() };
    while !rig.replica.is_serving() {
        let number = trips.last().map_or(1, |it: &Trip| it.number + 1);
        for (to, pull) in std::mem::take(&mut links.asked) {
            let pull_bytes = borsh::to_vec(&pull).unwrap().len();
            let page = peers[usize::from(to) - 1].1.receive(ME, pull).unwrap();
            trips.push(Trip {
                pull_bytes,
                page_bytes: borsh::to_vec(&page).unwrap().len(),
                number,
            });
            rig.receive(to, page);
        }
        rig.replica.poll(0, &reports, false, &rig.disk, &mut links);
    }
    assert_eq!(rig.report().fingerprint, reports[0].1.fingerprint);
    assert_eq!(rig.report().usage, reports[0].1.usage);
    trips
}

#[test]
fn many_pages_take_few_round_trips() {
    let pages = refill(100_000, 100_000, |_| (8, 100));
    let trips = pages.last().unwrap().number;
    assert!(pages.len() > 120 && trips < 16, "{} pages took {trips} round trips", pages.len());
}

#[test]
fn a_page_that_is_cut_short_for_its_size_loses_no_register() {
    let sizes: [fn(usize) -> (usize, usize); 4] = [
        |_| (MAX_KEY_BYTES, MAX_HASH_BYTES),
        |_| (MAX_KEY_BYTES, MAX_VALUE_BYTES),
        |_| (MAX_KEY_BYTES, 0),
        |number| (8, if number % 5 == 0 { MAX_VALUE_BYTES } else { 1 }),
    ];
    for size_of in sizes {
        let largest = refill(100_000, 4_000, size_of).iter().map(|it| it.page_bytes).max().unwrap();
        assert!(largest < 110 * (MAX_KEY_BYTES + MAX_VALUE_BYTES), "a page had {largest} bytes");
    }
}

#[test]
fn a_distant_replica_sends_no_larger_pulls_than_a_near_one_can_and_hardly_more_in_all() {
    let sizes: [fn(usize) -> (usize, usize); 4] = [
        |_| (MAX_KEY_BYTES, MAX_VALUE_BYTES),
        |_| (MAX_KEY_BYTES, 0),
        |_| (40, MAX_VALUE_BYTES),
        |number| (40, if number % 5 == 0 { MAX_VALUE_BYTES } else { 1 }),
    ];
    for size_of in sizes {
        let pulls = |distance| {
            Vec::from_iter(refill(distance, 4_000, size_of).iter().map(|it| it.pull_bytes))
        };
        let largest = pulls(100_000).into_iter().max().unwrap();
        assert!(largest < 110 * MAX_KEY_BYTES, "a pull had {largest} bytes");
        let [near, far] = [0, 100_000].map(|distance| pulls(distance).iter().sum::<usize>());
        assert!(
            far < near + near / 5,
            "it sent {near} bytes from near by, and {far} from far away"
        );
    }
}
