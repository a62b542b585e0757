//! A direct client's frames, in pieces of any size, through a session that has welcomed it.

#![no_main]

use pawl_core::{Ask, Call, Key, OfferId, Operation, Proposal, Relayed, Write};
use pawl_fuzz::session::{self, Kind};
use pawl_fuzz::{frame, seed, take_frame};

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let key = Key::new(b"a");
    let proposal = Proposal { counter: 1, writer: 1 };
    let accepts = Some(Box::new(OfferId { proposal, slot: 0, place: 0 }));
    let (first, later) = (Some(Relayed::default()), Some(Relayed { accepts, attempts: vec![proposal] }));
    let last_epoch = Some(pawl_core::Period::FIRST);
    let asks = [
        Ask::Ping,
        Ask::Run(Operation::Read { key: key.clone() }),
        Ask::Epochs,
        Ask::Run(Write { relayed: first.clone(), ..Write::new(&key, 0, None) }.into()),
        Ask::Run(Write { relayed: later, last_epoch, ..Write::new(&key, 0, None) }.into()),
        Ask::Run(Write { relayed: first, last_epoch, ..Write::new(&key, 1, Some(&[1])) }.into()),
        Ask::Run(Operation::List { bucket: 0 }),
        Ask::Run(Operation::Follow(Box::new(pawl_fuzz::samples::follow()))),
    ];
    let shard = pawl_resp::shard_of(pawl_resp::slot(b"a"), 3);
    asks.into_iter().map(move |ask| [vec![0], frame(&Call { id: 1, shard, edition: 0, ask })].concat())
}

libfuzzer_sys::fuzz_target!(init: seed!(seeds()), |input: &[u8]| {
    let [setting, input @ ..] = input else { return };
    // A bad frame ends the connection, so whatever reads as a call is passed on ahead of the rest.
    let (mut rest, mut frames) = (input, Vec::new());
    while let Some(call) = take_frame::<Call>(&mut rest) {
        assert_eq!(take_frame(&mut &frame(&call)[..]).as_ref(), Some(&call));
        pawl_resp::encode_frame(&mut frames, &Call { shard: call.shard % 4, ..call });
    }
    frames.extend_from_slice(input);

    let greeting = format!("PAWL.DIRECT {}\r\n", pawl_resp::DIRECT_FORMAT);
    let pieces = [greeting.as_bytes()].into_iter().chain(frames.chunks(1 << (setting >> 4)));
    session::serve(pieces, if setting & 1 == 0 { Kind::Open } else { Kind::Restricted });
});
