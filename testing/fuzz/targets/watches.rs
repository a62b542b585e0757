//! Watchers that come and go, amid any outcomes and hints. Each wait must have one answer, and in the
//! end nothing may be left.

#![no_main]

use borsh::BorshDeserialize;
use pawl_core::{Cursor, Failure, Followed, Key, Operation, Outcome, Record, Tag, Watches};
use pawl_fuzz::seed;

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    [vec![0, 7, 1, 2, 5, 1, 6, 1, 6, 2, 1, 0, 4, 1, 5, 99, 6, 3, 3, 0, 2, 0]].into_iter()
}

fn keys(bits: u8) -> Vec<Key> {
    (0..8).filter(|bit| bits >> bit & 1 == 1).map(|bit| Key::new(&[bit])).collect()
}

libfuzzer_sys::fuzz_target!(init: seed!(seeds()), |input: &[u8]| {
    if let Some(cursor) = Cursor::parse(input) {
        assert_eq!(cursor.to_string().as_bytes(), input);
    }
    let (mut watches, mut input, mut now) = (Watches::new(1), input, 0);
    // Each watcher, and whether it waits.
    let (mut watchers, mut running, mut answers) = (Vec::<(u32, bool)>::new(), Vec::new(), Vec::new());
    while let Ok((step, number)) = <(u8, u8)>::deserialize(&mut input) {
        let chosen = usize::from(number).checked_rem(watchers.len());
        match (step % 8, chosen) {
            (0, _) => {
                let cursor = (step > 127).then(|| Cursor::of(None));
                let watch = |key: Key| (u16::from(key[0] % 3), key, cursor);
                let keys = Vec::from_iter(keys(number).into_iter().map(watch));
                watchers.push((watches.add("user", &keys).expect("they are few"), false));
            }
            (1, Some(index)) if !std::mem::replace(&mut watchers[index].1, true) => {
                watches.wait(watchers[index].0, (step < 128).then_some(u64::from(step / 8) * 100_000), now)
            }
            (2, Some(index)) => watches.remove(watchers.remove(index).0),
            (3, Some(index)) => watches.hurry(watchers[index].0, now),
            (4, _) => watches.on_hint(u16::from(step / 8 % 4), &keys(number)),
            (5, _) => {
                now += u64::from(number).pow(2) * 20;
                watches.poll(now, &mut running);
                assert!(watches.wake_at().is_none_or(|at| at == 0 || at > now));
            }
            (6 | 7, _) if !running.is_empty() => {
                let (ticket, _, operation) = running.remove(usize::from(step / 8) % running.len());
                let outcome = match operation {
                    _ if step % 8 == 7 => Outcome::Failed(Failure::NoQuorum),
                    Operation::Read { key } => {
                        Outcome::Read((number > 0).then(|| Record::new(&key, Tag::NONE, Some(&[number % 3]))))
                    }
                    _ => {
                        let keys = (number < 200).then(|| keys(number));
                        Outcome::Followed(Box::new(Followed { bookmarks: Vec::new(), keys }))
                    }
                };
                watches.on_outcome(ticket, outcome, now);
            }
            _ => {}
        }
        watches.take_answers(&mut answers);
        for (id, _) in answers.drain(..) {
            let watcher = watchers.iter_mut().find(|it| it.0 == id).expect("it has not been removed");
            assert!(std::mem::take(&mut watcher.1), "a wait had two answers");
        }
    }
    watchers.into_iter().for_each(|(id, _)| watches.remove(id));
    for _ in 0..8 {
        now += 1_000_000;
        watches.poll(now, &mut running);
        while let Some((ticket, ..)) = running.pop() {
            watches.on_outcome(ticket, Outcome::Failed(Failure::NoQuorum), now);
        }
    }
    assert_eq!((watches.count(), watches.wake_at()), (0, None));
});
