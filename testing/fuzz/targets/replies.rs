//! What nodes send to a direct client, through its parsers and its rules, amid broken connections.
//! Every operation must end once, in time, and as its own kind.

#![no_main]

use borsh::BorshDeserialize;
use pawl_core::{CallId, CallReply, Key, Operation, Outcome, Record};
use pawl_client_core::DirectClient;
use pawl_fuzz::{frame, samples, seed, take_frame};
use pawl_resp::decode_frame;

/// Each kind of operation, and then each kind of reply to its last two calls.
fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let seed = |kind: u8, reply: CallReply| {
        let reply = frame(&(0, reply));
        [&[0, kind, 1, 0, 5, 0][..], &reply, &[5, 1], &reply, &[4, 99]].concat()
    };
    (0..4).flat_map(move |kind| samples::replies().map(|reply| seed(kind, reply)))
}

libfuzzer_sys::fuzz_target!(init: seed!(seeds()), |input: &[u8]| {
    decode_frame::<(CallId, CallReply)>(input, usize::MAX).ok();
    pawl_resp::Welcome::decode(input).ok();

    let mut client = DirectClient::new(vec![samples::at_rest()], 1);
    (0..6).for_each(|node| client.on_connected(node));
    let (mut input, mut now, mut calls, mut operations) = (input, 0, Vec::new(), Vec::new());
    while let Ok((step, number)) = <(u8, u8)>::deserialize(&mut input) {
        let (node, key) = (u16::from(number % 6), Key::new(&[number >> 7]));
        match step % 8 {
            0 => {
                let operation = match number % 4 {
                    0 => Operation::Read { key },
                    1 => Operation::List { bucket: 0 },
                    kind => {
                        let version = u64::from(kind - 2);
                        Operation::write(&key, version, None)
                    }
                };
                client.submit(operations.len() as u64, 0, operation.clone(), now, &mut calls);
                operations.push(Some(operation));
            }
            1 => client.before_sending(),
            2 => client.on_connected(node),
            3 => client.on_disconnected(node, now, &mut calls),
            4 => {
                now += u64::from(number).pow(2) * 10;
                client.tick(now, &mut calls);
            }
            _ => {
                let call = calls.iter().rev().nth(number.into());
                if let (Some((node, call)), Some((_, reply))) = (call, take_frame::<(CallId, CallReply)>(&mut input))
                {
                    client.on_reply(*node, call.id, reply, now, &mut calls);
                }
            }
        }
    }
    client.tick(now + 2_000_000, &mut calls);

    let mut outcomes = Vec::new();
    client.take_outcomes(&mut outcomes);
    // Only a listing waits longer, for as long as any connection is given.
    let in_time = outcomes.len();
    assert!(in_time < operations.len() || client.wake_at().is_none());
    client.tick(now + 2_800_000, &mut calls);
    client.take_outcomes(&mut outcomes);
    for (ticket, _) in &outcomes[in_time..] {
        assert!(matches!(operations[*ticket as usize], Some(Operation::List { .. })));
    }
    for (ticket, outcome) in outcomes {
        match (operations[ticket as usize].take().expect("it ends once"), outcome) {
            (Operation::Read { .. }, Outcome::Read(record)) => {
                assert!(!record.as_ref().is_some_and(Record::is_bare));
            }
            (Operation::Write(_), Outcome::Written { .. } | Outcome::Stale { .. })
            | (Operation::List { .. }, Outcome::Listed(_))
            | (_, Outcome::Failed(_)) => {}
            mismatch => panic!("{mismatch:?}"),
        }
    }
    assert!(operations.iter().all(Option::is_none) && client.wake_at().is_none());
});
