//! The client's connections, with the test playing the nodes.

use std::time::Duration;

use pawl_client::{Client, Config};
use pawl_core::{
    Advice, Ask, BUCKETS, Call, CallReply, Failure, Key, Membership, NodeId, Operation, Outcome,
};
use pawl_resp::{Welcome, encode_frame};
use pawl_trust::{Address, ClusterId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

/// Only a test that fails waits this long.
const PATIENCE: Duration = Duration::from_secs(20);

/// Plays any node that is dialled at its address.
struct Node(TcpListener);

impl Node {
    async fn start() -> (Node, Config) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        (Node(listener), Config::insecure(vec![Address { host: "127.0.0.1".into(), port }]))
    }

    async fn accept(&self) -> TcpStream {
        timeout(PATIENCE, self.0.accept()).await.expect("the client dials").unwrap().0
    }

    async fn welcome(&self, node: NodeId, memberships: Vec<Membership>) -> TcpStream {
        let mut stream = self.accept().await;
        stream.write_all(&welcome(node, memberships)).await.unwrap();
        stream
    }
}

fn welcome(node: NodeId, memberships: Vec<Membership>) -> Vec<u8> {
    encoded(Welcome { node, routes: memberships.into(), addresses: vec![], ..Welcome::default() })
}

fn encoded(welcome: Welcome) -> Vec<u8> {
    let welcome = welcome.encode();
    [format!("${}\r\n", welcome.len()).as_bytes(), &welcome, b"\r\n"].concat()
}

fn one_shard() -> Vec<Membership> {
    vec![Membership::counted(&[0, 1, 2], 2).unwrap()]
}

/// A client that knows only the address of node 0, whose connection has just broken.
async fn cut_off() -> (Node, Client) {
    let (node, config) = Node::start().await;
    let (client, _stream) = tokio::join!(Client::connect(config), node.welcome(0, one_shard()));
    (node, client.unwrap())
}

/// A client that is connected to three nodes, and their ends of the connections.
async fn connected() -> ([Node; 3], [TcpStream; 3], Client) {
    let started = [Node::start().await, Node::start().await, Node::start().await];
    let addresses = started.iter().map(|(_, config)| config.addresses[0].clone()).collect();
    let nodes = started.map(|(node, _)| node);
    let welcome = |id: NodeId| nodes[usize::from(id)].welcome(id, one_shard());
    let (client, first, second, third) = tokio::join!(
        Client::connect(Config::insecure(addresses)),
        welcome(0),
        welcome(1),
        welcome(2)
    );
    (nodes, [first, second, third], client.unwrap())
}

/// Answers with a welcome, at whichever node is dialled first.
async fn welcome_at_any(nodes: &[Node; 3]) -> TcpStream {
    tokio::select! {
        stream = nodes[0].welcome(0, one_shard()) => stream,
        stream = nodes[1].welcome(1, one_shard()) => stream,
        stream = nodes[2].welcome(2, one_shard()) => stream,
    }
}

async fn is_closed_within(stream: &mut TcpStream, time: Duration) -> bool {
    timeout(time, stream.read_to_end(&mut Vec::new())).await.is_ok()
}

#[tokio::test]
async fn when_no_node_answers_connections_are_replaced_only_once_a_new_one_has_worked() {
    let (nodes, mut streams, client) = connected().await;
    for _ in 0..3 {
        client.get("key").await.unwrap_err();
    }
    for stream in &mut streams {
        assert!(!is_closed_within(stream, Duration::from_millis(10)).await);
    }
    let _probe = welcome_at_any(&nodes).await;
    for stream in &mut streams {
        assert!(is_closed_within(stream, PATIENCE).await);
    }
}

#[tokio::test]
async fn the_loss_of_one_node_costs_the_others_no_handshake_at_once() {
    let ([lost, one, other], [stream, _one, _other], _client) = connected().await;
    drop((lost, stream));
    let dialled = async {
        tokio::select! { _ = one.accept() => {}, _ = other.accept() => {} }
    };
    assert!(timeout(Duration::from_secs(2), dialled).await.is_err());
}

#[tokio::test]
async fn an_idle_client_dials_until_it_is_let_in_again() {
    let (node, _client) = cut_off().await;
    for _ in 0..3 {
        drop(node.accept().await);
    }
}

#[tokio::test]
async fn a_node_with_another_number_or_other_memberships_is_not_used() {
    let (node, client) = cut_off().await;
    let _another_node = node.welcome(1, one_shard()).await;
    let _more_shards = node.welcome(0, [one_shard(), one_shard()].concat()).await;
    let _other_replicas = node.welcome(0, vec![Membership::counted(&[0, 1, 3], 2).unwrap()]).await;
    node.accept().await;
    assert_eq!(client.stats().connected, 0);
}

#[tokio::test]
async fn a_welcome_without_shards_is_an_error() {
    let (node, config) = Node::start().await;
    let (client, _stream) = tokio::join!(Client::connect(config), node.welcome(0, vec![]));
    assert!(client.is_err());
}

#[tokio::test]
async fn a_node_of_an_older_format_is_refused_with_its_own_reason() {
    let (node, config) = Node::start().await;
    let older_node = async {
        let mut stream = node.accept().await;
        stream
            .write_all(b"-ERR PAWL.DIRECT needs a library that speaks format 3\r\n")
            .await
            .unwrap();
        stream
    };
    let (client, _stream) = tokio::join!(Client::connect(config), older_node);
    assert!(client.is_err_and(|error| error.to_string().contains("speaks format 3")));
}

/// Welcomes every caller with the old map, and answers every read.
async fn serve_with_an_old_map(node: Node, id: NodeId, addresses: Vec<(String, u16)>) {
    use pawl_core::{Call, CallReply, Outcome};
    let bulk =
        encoded(Welcome { node: id, routes: one_shard().into(), addresses, ..Welcome::default() });
    let mut connections = tokio::task::JoinSet::new();
    loop {
        let (mut stream, bulk) = (node.0.accept().await.unwrap().0, bulk.clone());
        connections.spawn(async move {
            let (mut input, mut greeting) = (Vec::new(), [0; 1_024]);
            _ = stream.read(&mut greeting).await;
            _ = stream.write_all(&bulk).await;
            while stream.read_buf(&mut input).await.is_ok_and(|length| length > 0) {
                while let Some((call, length)) =
                    pawl_resp::decode_frame::<Call>(&input, 1 << 20).unwrap()
                {
                    input.drain(..length);
                    let mut out = Vec::new();
                    if matches!(call.ask, pawl_core::Ask::Run(_)) {
                        pawl_resp::encode_frame(
                            &mut out,
                            &(call.id, CallReply::Ran(Outcome::Read(None))),
                        );
                    }
                    if id == 0 {
                        tokio::time::sleep(Duration::from_millis(5)).await;
                    }
                    _ = stream.write_all(&out).await;
                }
            }
        });
    }
}

/// Nodes 1 and 2 have been retired. Node 0 missed the move, and still answers reads.
#[tokio::test]
async fn a_node_with_an_old_map_does_not_keep_clients_from_their_configured_addresses() {
    let ((stale, mut config), (fresh, other)) = (Node::start().await, Node::start().await);
    let mut leavers = Vec::new();
    for _ in 0..2 {
        let (leaver, its) = Node::start().await;
        config.addresses.extend(its.addresses);
        leavers.push(leaver);
    }
    let advertised: Vec<_> = config.addresses.iter().map(|it| (it.host.clone(), it.port)).collect();
    config.addresses.extend(other.addresses);
    tokio::spawn(serve_with_an_old_map(stale, 0, advertised.clone()));
    // Node 2 has gone already.
    leavers.pop();
    let leaver = tokio::spawn(serve_with_an_old_map(leavers.remove(0), 1, advertised));
    let mut clients = Vec::new();
    for _ in 0..20 {
        let client = Client::connect(config.clone()).await.unwrap();
        client.get("key").await.unwrap();
        clients.push(client);
    }
    while timeout(Duration::from_millis(100), fresh.0.accept()).await.is_ok() {}
    leaver.abort();
    for client in clients {
        tokio::spawn(async move {
            loop {
                _ = client.get("key").await;
            }
        });
    }
    let asked = timeout(Duration::from_secs(60), fresh.0.accept()).await;
    assert!(asked.is_ok(), "none of 20 clients asked the node that has the new map");
}

/// Plays a real node's welcome: no map if the digest matches.
async fn greet(mut stream: TcpStream, mut welcome: Welcome, crowd: u64) -> TcpStream {
    let mut greeting = [0; 1_024];
    welcome.digest =
        format!("{:x?}", Vec::from_iter(welcome.routes[0].replicas())).replace(" ", "");
    welcome.advice = Advice::default().for_a_crowd_of(crowd);
    let length = stream.read(&mut greeting).await.unwrap_or(0);
    if String::from_utf8_lossy(&greeting[..length]).contains(&welcome.digest) {
        welcome.routes = Default::default();
    }
    _ = stream.write_all(&encoded(welcome)).await;
    stream
}

fn welcome_of(cluster: Option<u8>) -> Vec<u8> {
    let cluster = cluster.map(|it| ClusterId([it; 16]));
    encoded(Welcome { routes: one_shard().into(), cluster, ..Welcome::default() })
}

#[tokio::test]
async fn a_client_with_no_folder_keeps_to_the_cluster_that_it_met_first() {
    let (node, config) = Node::start().await;
    let welcome = async |cluster| {
        let mut stream = node.accept().await;
        stream.write_all(&welcome_of(cluster)).await.unwrap();
        stream
    };
    let (client, first) = tokio::join!(Client::connect(config), welcome(Some(1)));
    let client = client.unwrap();
    drop(first);
    for stranger in [Some(2), None, Some(2), None] {
        assert!(is_closed_within(&mut welcome(stranger).await, PATIENCE).await);
        assert_eq!(client.stats().connected, 0);
    }
    let mut open = Vec::new();
    while client.stats().connected == 0 {
        open.extend(timeout(Duration::from_millis(100), welcome(Some(1))).await);
        assert!(open.len() < 10);
    }
}

#[tokio::test]
async fn a_refresh_does_not_make_another_plan_pass() {
    let (node, client) = cut_off().await;
    let memberships = vec![Membership::counted(&[0, 1, 3], 2).unwrap()];
    let (other, mut open) = (
        Welcome { node: 0, routes: memberships.into(), addresses: vec![], ..Welcome::default() },
        vec![],
    );
    let serve = async {
        loop {
            open.push(greet(node.accept().await, other.clone(), 0).await)
        }
    };
    timeout(Duration::from_secs(6), serve).await.ok();
    assert_eq!(client.stats().connected, 0);
}

#[tokio::test]
async fn a_client_of_a_crowd_whose_connections_are_all_dead_dials_within_ten_seconds() {
    let mut clients = tokio::task::JoinSet::new();
    for crowd in [0, 16_000].into_iter().flat_map(|it| [it; 10]) {
        clients.spawn(async move {
            let started = [Node::start().await, Node::start().await, Node::start().await];
            let addresses = started.iter().map(|(_, it)| it.addresses[0].clone()).collect();
            let nodes = started.map(|(node, _)| node);
            let hi = async |node: NodeId| {
                let welcome = Welcome {
                    node,

                    routes: one_shard().into(),
                    addresses: vec![],
                    ..Welcome::default()
                };
                greet(nodes[usize::from(node)].accept().await, welcome, crowd).await
            };
            let (client, _a, _b, _c) =
                tokio::join!(Client::connect(Config::insecure(addresses)), hi(0), hi(1), hi(2));
            let (client, began) = (client.unwrap(), std::time::Instant::now());
            tokio::select! {
                _ = async { while client.get("key").await.is_err() {} } => {}
                _ = nodes[0].0.accept() => {}
                _ = nodes[1].0.accept() => {}
                _ = nodes[2].0.accept() => {}
            }
            (crowd, began.elapsed().as_secs())
        });
    }
    let mut waits = clients.join_all().await;
    waits.sort();
    assert!(waits.iter().all(|it| it.1 < 10), "{waits:?}");
}

#[tokio::test]
async fn a_listing_of_keys_goes_on_for_as_long_as_some_buckets_are_answered() {
    let (node, config) = Node::start().await;
    let greet = async {
        let mut stream = node.accept().await;
        assert!(stream.read(&mut [0; 1024]).await.unwrap() > 0);
        stream.write_all(&welcome(0, one_shard())).await.unwrap();
        stream
    };
    let (client, mut stream) = tokio::join!(Client::connect(config), greet);
    // It is too busy for some buckets the first time, and for all once it has listed each.
    tokio::spawn(async move {
        let (mut asked, mut listed) = ([0; BUCKETS as usize], 0);
        while let Ok(length) = stream.read_u32_le().await {
            let mut body = vec![0; length as usize];
            stream.read_exact(&mut body).await.unwrap();
            let frame = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
            let (call, _) = pawl_resp::decode_frame::<Call>(&frame, usize::MAX).unwrap().unwrap();
            let Ask::Run(Operation::List { bucket }) = call.ask else { continue };
            asked[usize::from(bucket)] += 1;
            let is_late = ((40..64).contains(&bucket) && asked[usize::from(bucket)] == 1)
                || listed == BUCKETS;
            listed += u16::from(!is_late);
            let outcome = if is_late {
                Outcome::Failed(Failure::Overloaded)
            } else {
                Outcome::Listed([Key::new(&bucket.to_be_bytes())].into_iter().collect())
            };
            let mut frame = Vec::new();
            encode_frame(&mut frame, &(call.id, CallReply::Ran(outcome)));
            stream.write_all(&frame).await.unwrap();
        }
    });
    let client = client.unwrap();
    let keys = Vec::from_iter((0..BUCKETS).map(|bucket| Key::new(&bucket.to_be_bytes())));
    assert_eq!(client.keys("").await, Ok(keys));
    assert_eq!(client.keys("").await, Err(pawl_client::Error::Overloaded));
}
