//! The generator against a small server that can be told to misbehave: each fault must show.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use pawl_check::{Initial, Kind, Outcome, check};
use pawl_load::{
    Ending, Load, Options, Recording, Routing, Target, Workload, clock, preload, preload_share,
    read_back,
};
use pawl_resp::client::{Reply, parse_reply};

#[test]
fn an_honest_server_gives_a_clean_history() {
    let (_, options) = start_server();
    for pipeline in [1, 8] {
        let mut history = preload(&options).unwrap().history;
        assert_eq!(history.ops.len(), options.workload.keys() as usize);
        let run = run(&Options { pipeline, ..options.clone() }, || ());
        let stats = run.stats(|_| true);
        assert!(stats.served > 500 && stats.failed == 0, "{stats:?}");
        let timeline = run.timeline(Duration::from_millis(100), |_| true);
        assert_eq!(timeline.iter().map(|tick| tick.served).sum::<u64>(), stats.served);
        history.ops.extend(run.history.ops);
        assert!(check(history).is_linearizable());
    }
}

#[test]
fn loads_that_share_a_preload_write_each_register_once() {
    let (_, options) = start_server();
    let share = |number| preload_share(&Options { number, ..options.clone() }, 3).unwrap();
    let mut keys: Vec<_> = (0..3).flat_map(|it| share(it).history.ops).map(|op| op.key).collect();
    keys.sort_unstable();
    assert!(keys.into_iter().eq(0..options.workload.keys()));
}

#[test]
fn a_write_fails_if_the_command_that_follows_it_does() {
    let (_, options) = start_server();
    for (command, is_refused) in [("PING", false), ("WAIT", true)] {
        let options = Options { after_write: vec![command.into()], pipeline: 8, ..options.clone() };
        let run = run(&options, || ());
        let [reads, writes] = [false, true].map(|kind| run.stats(|it| it.class.is_write() == kind));
        assert!(reads.served > 0 && reads.failed == 0, "{reads:?}");
        assert_eq!((writes.served == 0, writes.failed > 0), (is_refused, is_refused));
    }
}

#[test]
fn reading_back_finds_a_rollback_that_the_load_did_not_see() {
    let (server, options) = start_server();
    let mut history = preload(&options).unwrap().history;
    history.initial = Initial::Empty;
    let snapshot = server.lock().registers.clone();
    history.ops.extend(run(&options, || ()).history.ops);
    assert!(check(history.clone()).is_linearizable());
    server.lock().registers = snapshot;
    history.ops.extend(read_back(&options, &history).unwrap().history.ops);
    assert!(!check(history).is_linearizable());
}

#[test]
fn a_damaged_value_is_corrupt() {
    let (server, options) = start_server();
    let history = preload(&options).unwrap().history;
    *server.lock().registers.values_mut().next().unwrap().last_mut().unwrap() ^= 1;
    assert_eq!(read_back(&options, &history).unwrap().corrupt_replies(), 1);
}

#[test]
fn a_write_whose_reply_is_lost_is_uncertain_and_is_not_sent_again() {
    let (server, options) = start_server();
    server.lock().hang_up_on_writes = true;
    let run = run(&options, || ());
    let writes: Vec<_> = run.history.ops.iter().filter(|op| op.kind == Kind::Write).collect();
    assert!(writes.len() > options.workload.connections, "connections must be reopened");
    assert!(writes.iter().all(|op| op.outcome == Outcome::Uncertain));
    assert_eq!(writes.len(), server.lock().writes);
    assert!(run.stats(|s| s.class.is_write()).endings[&Ending::Disconnected] > 0);
}

#[test]
fn a_stall_counts_against_every_request_that_was_due_in_it() {
    let (server, options) = start_server();
    let run = run(&options, || {
        let _stalled = server.lock();
        thread::sleep(Duration::from_millis(400));
    });
    let delayed = run.samples.iter().filter(|sample| sample.latency_us > 100_000).count();
    assert!(delayed > 5 * options.workload.connections, "only {delayed}");
}

#[derive(Default)]
struct Server {
    registers: HashMap<Vec<u8>, Vec<u8>>,
    writes: usize,
    hang_up_on_writes: bool,
}

fn run(options: &Options, meanwhile: impl FnOnce()) -> Recording {
    let load = Load::connect(options).unwrap();
    let start_ns = clock::now_ns();
    load.schedule(start_ns, u64::MAX);
    meanwhile();
    clock::sleep_until(start_ns + 500_000_000);
    load.stop().unwrap()
}

fn start_server() -> (Arc<Mutex<Server>>, Options) {
    let listener = (20_000..32_768).find_map(|port| TcpListener::bind(("127.0.0.1", port)).ok());
    let listener = listener.unwrap();
    let nodes = vec![listener.local_addr().unwrap()];
    let server = Arc::<Mutex<Server>>::default();
    let shared = server.clone();
    thread::spawn(move || {
        for socket in listener.incoming() {
            let server = shared.clone();
            thread::spawn(move || serve(socket.ok()?, &server));
        }
    });
    let mut workload = Workload {
        merchants: 20,
        connections: 16,
        reads_per_s: 1_600.0,
        writes_per_s: 400.0,
        whole_merchant_share: 0.2,
        delete_share: 0.1,
        ..Workload::default()
    };
    workload.registers.iter_mut().for_each(|register| register.versioned = false);
    let target = Target { routing: Routing::Plain, ..Target::new(nodes) };
    (server, Options { threads: 2, ..Options::new(target, workload) })
}

fn serve(mut socket: TcpStream, server: &Mutex<Server>) -> Option<()> {
    socket.set_nodelay(true).ok()?;
    let (mut input, mut chunk) = (Vec::new(), [0; 4096]);
    loop {
        while let Some((Reply::Array(items), length)) = parse_reply(&input).ok()? {
            let bulk = |item| if let Reply::Bulk(bytes) = item { Some(bytes) } else { None };
            let reply = server.lock().answer(&items.filter_map(bulk).collect::<Vec<_>>())?;
            socket.write_all(&reply).ok()?;
            input.drain(..length);
        }
        let length = socket.read(&mut chunk).ok().filter(|&length| length > 0)?;
        input.extend(&chunk[..length]);
    }
}

impl Server {
    fn answer(&mut self, command: &[&[u8]]) -> Option<Vec<u8>> {
        let get = |key: &&[u8]| match self.registers.get(*key) {
            Some(value) => [format!("${}\r\n", value.len()).as_bytes(), value, b"\r\n"].concat(),
            None => b"$-1\r\n".to_vec(),
        };
        match command {
            [b"GET", key] => return Some(get(key)),
            [b"MGET", a, b, c] => {
                return Some([b"*3\r\n".to_vec(), get(a), get(b), get(c)].concat());
            }
            [b"WAIT"] => return Some(b"-UNBLOCKED\r\n".to_vec()),
            [b"SET", key, value] => self.registers.insert(key.to_vec(), value.to_vec()),
            [b"DEL", key] => self.registers.remove(*key),
            _ => return Some(b"+PONG\r\n".to_vec()),
        };
        self.writes += 1;
        (!self.hang_up_on_writes).then(|| b"+OK\r\n".to_vec())
    }
}
