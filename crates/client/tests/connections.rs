//! The client's connections, with the test playing the nodes.

use std::time::Duration;

use pawl_client::{Client, Config};
use pawl_core::{Membership, NodeId};
use pawl_resp::Welcome;
use pawl_trust::Address;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

/// Only a test that fails waits this long.
const PATIENCE: Duration = Duration::from_secs(20);

/// Node 0 of three. The others have no address.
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
        let welcome = borsh::to_vec(&Welcome { node, memberships, addresses: vec![] }).unwrap();
        let bulk = [format!("${}\r\n", welcome.len()).as_bytes(), &welcome, b"\r\n"].concat();
        let mut stream = self.accept().await;
        stream.write_all(&bulk).await.unwrap();
        stream
    }
}

fn one_shard() -> Vec<Membership> {
    vec![Membership::counted(&[0, 1, 2], 2).unwrap()]
}

/// A client whose only connection has just broken.
async fn cut_off() -> (Node, Client) {
    let (node, config) = Node::start().await;
    let (client, _stream) = tokio::join!(Client::connect(config), node.welcome(0, one_shard()));
    (node, client.unwrap())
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
