//! A client's bytes, in pieces of any size, through the parser and a whole session with a node or
//! a proxy.

#![no_main]

use pawl_fuzz::seed;
use pawl_fuzz::session::{self, Kind};

const KINDS: [Kind; 5] =
    [Kind::Open, Kind::Locked, Kind::Restricted, Kind::Proxy, Kind::UnconnectedProxy];

const COMMANDS: [&str; 8] = [
    "*2\r\n$3\r\nGET\r\n$1\r\na\r\n",
    "SET a \"b\\x00\"\r\nPAWL.SET a 1 b\r\nPAWL.GET a\r\nMGET a b\r\nDEL a\r\n",
    "PAWL.SCAN 0 MATCH a* COUNT 1\r\n",
    "HELLO 3 AUTH reader secret SETNAME a\r\nINFO\r\nCLIENT INFO\r\n",
    "CLUSTER SLOTS\r\nCLUSTER SHARDS\r\nCLUSTER NODES\r\nCOMMAND GETKEYS GET a\r\n",
    "PAWL.WATCH 100 a 0 ab 0123456789abcdef\r\nSET a b\r\nCOMMAND GETKEYS PAWL.WATCH 0 a 0\r\n",
    "SLOWLOG GET -1\r\nCONFIG SET slowlog-log-slower-than 5\r\nPAWL.HOTKEYS\r\n",
    "PAWL.DIRECT 7\r\n",
];

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    (0xf0..0xf5).flat_map(|setting| COMMANDS.map(|text| [&[setting], text.as_bytes()].concat()))
}

libfuzzer_sys::fuzz_target!(init: seed!(seeds()), |input: &[u8]| {
    let [setting, input @ ..] = input else { return };
    let kind = KINDS[usize::from(setting & 15) % KINDS.len()];
    session::serve(input.chunks(1 << (setting >> 4)), kind);
    // Pawl's own tools parse what a node sends them.
    pawl_resp::client::parse_reply(input).ok();
});
