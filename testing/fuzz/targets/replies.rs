//! What nodes send to a direct client, through its parsers and its rules, amid broken connections.
//! Every operation must end once, in time, and as its own kind.

#![no_main]

use borsh::BorshDeserialize;
use pawl_core::{
    CallId, CallReply, DirectClient, Key, Membership, Operation, Outcome, QuorumRule, Record,
};
use pawl_resp::{Welcome, decode_frame};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    borsh::from_slice::<Welcome>(input).ok();
    decode_frame::<(CallId, CallReply)>(input, usize::MAX).ok();

    let membership = Membership::new(&[0, 1, 2, 3, 4], &[5, 6, 7], QuorumRule::ByRack, |it| it / 2);
    let mut client = DirectClient::new(vec![membership.unwrap()], 1);
    (0..6).for_each(|node| client.on_connected(node));
    let (mut input, mut now, mut calls, mut operations) = (input, 0, Vec::new(), Vec::new());
    while let Ok((step, number)) = <(u8, u8)>::deserialize(&mut input) {
        let (node, key) = (u16::from(number % 6), Key::new(&[number >> 7]));
        match step % 8 {
            0 => {
                let operation = match number % 4 {
                    0 => Operation::Read { key },
                    1 => Operation::List { bucket: 0 },
                    kind => Operation::Write { key, version: u64::from(kind - 2), value: None, last_epoch: None },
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
                if let (Some((node, call)), Ok(reply)) = (call, CallReply::deserialize(&mut input))
                {
                    client.on_reply(*node, call.id, reply, now, &mut calls);
                }
            }
        }
    }
    client.tick(now + 2_000_000, &mut calls);

    let mut outcomes = Vec::new();
    client.take_outcomes(&mut outcomes);
    for (ticket, outcome) in outcomes {
        match (operations[ticket as usize].take().expect("it ends once"), outcome) {
            (Operation::Read { .. }, Outcome::Read(record)) => {
                assert!(!record.as_ref().is_some_and(Record::is_bare));
            }
            (Operation::Write { .. }, Outcome::Written { .. } | Outcome::Stale { .. })
            | (Operation::List { .. }, Outcome::Listed(_))
            | (_, Outcome::Failed(_)) => {}
            mismatch => panic!("{mismatch:?}"),
        }
    }
    assert!(operations.iter().all(Option::is_none) && client.wake_at().is_none());
});
