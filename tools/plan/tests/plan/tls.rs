use std::sync::Arc;

use pawl_client::folder::ClientSettings;
use pawl_core::NodeId;
use pawl_plan::NewNode;
use pawl_trust::tls::PROVIDER;
use pawl_trust::{Address, Authority, Enclave, Identity, NodeFolder, Roster};
use rustls::crypto::SupportedKxGroup;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, SubjectPublicKeyInfoDer};
use rustls::sign::{Signer, SigningKey};
use rustls::{
    CertificateError, CipherSuite, ClientConfig, ClientConnection, Connection, Error,
    RootCertStore, ServerConnection, SignatureAlgorithm, SignatureScheme,
};

use crate::{Cluster, use_hosts};

#[derive(Debug, PartialEq)]
enum Refused {
    ByDialler(Error),
    ByListener(Error),
}

const CLUSTER: &str = "clients/cluster.json";
const UNKNOWN_KEY: Error =
    Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure);

/// Hands all that `from` has to say to `to`.
fn deliver(from: &mut Connection, to: &mut Connection) -> Result<(), Error> {
    let mut wire = Vec::new();
    while from.wants_write() {
        from.write_tls(&mut wire).unwrap();
    }
    let mut unread = wire.as_slice();
    while !unread.is_empty() {
        to.read_tls(&mut unread).unwrap();
        to.process_new_packets()?;
    }
    Ok(())
}

fn handshake(
    dialler: ClientConnection,
    listener: ServerConnection,
) -> Result<(Connection, Connection), Refused> {
    let (mut dialler, mut listener) = (dialler.into(), listener.into());
    for _ in 0..2 {
        deliver(&mut dialler, &mut listener).map_err(Refused::ByListener)?;
        deliver(&mut listener, &mut dialler).map_err(Refused::ByDialler)?;
    }
    Ok((dialler, listener))
}

fn connect(client: &ClientSettings, host: &str, node: &NodeFolder) -> Result<(), Refused> {
    let dialler = client.start_tls(&Address { host: host.into(), port: 1 }).unwrap().unwrap();
    let listener = ServerConnection::new(node.client_tls.clone().unwrap()).unwrap();
    handshake(dialler, listener).map(|(dialler, _)| assert!(!dialler.is_handshaking()))
}

#[test]
fn members_know_each_other() {
    let cluster = Cluster::new();
    let listener = cluster.node(3).peer_tls.clone();
    for (dialler, identity) in [
        (cluster.node(1).peer_tls.clone(), Identity::Node(1)),
        (cluster.operator().peer_tls.clone(), Identity::Operator),
    ] {
        let (out, back) = handshake(dialler.dial(3).unwrap(), listener.accept().unwrap()).unwrap();
        assert_eq!(dialler.identify(&out), Some(Identity::Node(3)));
        assert_eq!(listener.identify(&back), Some(identity));
        let suite = out.negotiated_cipher_suite().unwrap().suite();
        assert_eq!(suite, CipherSuite::TLS13_AES_128_GCM_SHA256);
    }
}

/// So several addresses that lead to one node yield one link, and one vote.
#[test]
fn a_dialler_rejects_all_but_the_node_that_it_meant() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let dialler = ours.node(0).peer_tls.clone();
    for answerer in [
        ours.node(2).peer_tls.clone(),
        ours.operator().peer_tls.clone(),
        theirs.node(1).peer_tls.clone(),
    ] {
        let outcome = handshake(dialler.dial(1).unwrap(), answerer.accept().unwrap());
        assert_eq!(outcome.err(), Some(Refused::ByDialler(UNKNOWN_KEY)));
    }
}

/// The intruder is given our manifest, so that it is the listener that must say no.
#[test]
fn a_listener_rejects_a_key_that_is_not_in_the_manifest() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let mut manifest = theirs.operator().manifest.clone().into_body();
    manifest.nodes[1] = ours.operator().manifest.nodes[1].clone();
    let mut file = serde_json::to_value(theirs.operator().sign(manifest)).unwrap();
    file["format"] = 6.into();
    for path in ["manifest.json", "node-0/manifest.json"] {
        theirs.write(path, &file.to_string());
    }
    for intruder in [theirs.node(0).peer_tls.clone(), theirs.operator().peer_tls.clone()] {
        let outcome = handshake(intruder.dial(1).unwrap(), ours.node(1).peer_tls.accept().unwrap());
        assert_eq!(outcome.err(), Some(Refused::ByListener(UNKNOWN_KEY)));
    }
}

#[test]
fn showing_a_members_public_key_is_not_enough() {
    #[derive(Debug)]
    struct Forged {
        shown: Arc<dyn SigningKey>,
        held: Arc<dyn SigningKey>,
    }

    impl SigningKey for Forged {
        fn public_key(&self) -> Option<SubjectPublicKeyInfoDer<'_>> {
            self.shown.public_key()
        }

        fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
            self.held.choose_scheme(offered)
        }

        fn algorithm(&self) -> SignatureAlgorithm {
            self.held.algorithm()
        }
    }

    let cluster = Cluster::new();
    let [honest, victim, liar] = [0, 1, 2].map(|node| cluster.node(node));
    let key = Arc::new(Forged { shown: victim.enclave.peer_key(), held: liar.enclave.peer_key() });
    let (manifest, addresses) = (liar.manifest.clone(), liar.addresses.clone());
    let liar =
        Roster::new(&liar.dir, liar.authority, manifest, addresses, key, PROVIDER.clone()).unwrap();

    let outcome = handshake(liar.peer_tls.dial(0).unwrap(), honest.peer_tls.accept().unwrap());
    assert_eq!(outcome.err(), Some(Refused::ByListener(CertificateError::BadSignature.into())));
}

#[test]
fn a_recorded_handshake_cannot_be_replayed() {
    let cluster = Cluster::new();
    let tls = cluster.node(1).peer_tls.clone();
    let mut dialler: Connection = cluster.operator().peer_tls.dial(1).unwrap().into();
    let mut listener: Connection = tls.accept().unwrap().into();
    let mut recording = Vec::new();
    for _ in 0..2 {
        let start = recording.len();
        dialler.write_tls(&mut recording).unwrap();
        listener.read_tls(&mut &recording[start..]).unwrap();
        listener.process_new_packets().unwrap();
        deliver(&mut listener, &mut dialler).unwrap();
    }
    assert_eq!(tls.identify(&listener), Some(Identity::Operator));

    let mut victim = tls.accept().unwrap();
    victim.read_tls(&mut recording.as_slice()).unwrap();
    assert!(victim.process_new_packets().is_err());
    assert_eq!(tls.identify(&victim), None);
}

const NOT_RANDOM: u8 = 0xA5;

struct PredictableEnclave(Arc<dyn Enclave>);

impl Enclave for PredictableEnclave {
    fn node(&self) -> NodeId {
        self.0.node()
    }

    fn authority(&self) -> Authority {
        self.0.authority()
    }

    fn peer_key(&self) -> Arc<dyn SigningKey> {
        self.0.peer_key()
    }

    fn client_key(&self) -> Arc<dyn SigningKey> {
        self.0.client_key()
    }

    fn sealing_key(&self) -> [u8; 32] {
        self.0.sealing_key()
    }

    fn digest_key(&self) -> [u8; 32] {
        self.0.digest_key()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        bytes.fill(NOT_RANDOM);
    }
}

#[test]
fn the_random_number_in_a_nodes_hello_is_its_enclaves() {
    let cluster = Cluster::new();
    let NodeFolder { enclave, roster, .. } = cluster.node(0);
    let node = NodeFolder::open_in(Arc::new(PredictableEnclave(enclave)), &roster.dir).unwrap();
    let operator = cluster.operator().change_manifest(|_| Ok(())).unwrap();
    let later = node.successor(operator.manifest.signed().clone()).unwrap().unwrap();
    let client = ClientSettings::load(cluster.dir()).unwrap();
    let address = Address { host: "localhost".into(), port: 1 };

    let answering = |dialler: ClientConnection, listener: ServerConnection| {
        let mut listener = listener.into();
        deliver(&mut dialler.into(), &mut listener).unwrap();
        listener
    };
    for mut connection in [
        node.peer_tls.dial(1).unwrap().into(),
        later.peer_tls.dial(1).unwrap().into(),
        answering(operator.peer_tls.dial(0).unwrap(), node.peer_tls.accept().unwrap()),
        answering(
            client.start_tls(&address).unwrap().unwrap(),
            ServerConnection::new(node.client_tls.clone().unwrap()).unwrap(),
        ),
    ] {
        let mut hello = Vec::new();
        connection.write_tls(&mut hello).unwrap();
        // It follows the headers of the record and the message, and the protocol's version.
        assert_eq!(hello[5 + 4 + 2..][..32], [NOT_RANDOM; 32]);
    }
}

/// An enclave that repeats its numbers repeats its shares, which nothing from the system would.
#[test]
fn the_secret_of_a_nodes_key_exchange_is_its_enclaves() {
    let cluster = Cluster::new();
    let honest = cluster.node(0);
    let predictable = Arc::new(PredictableEnclave(honest.enclave.clone()));
    let predictable = NodeFolder::open_in(predictable, &honest.dir).unwrap();
    let first_flight = |node: &NodeFolder| {
        let mut hello = Vec::new();
        node.peer_tls.dial(1).unwrap().write_tls(&mut hello).unwrap();
        hello
    };
    assert_eq!(first_flight(&predictable), first_flight(&predictable));

    let groups = |node: &NodeFolder| {
        node.client_tls.as_ref().unwrap().crypto_provider().kx_groups.clone().into_iter()
    };
    assert_eq!(groups(&honest).len(), PROVIDER.kx_groups.len());
    for ((honest, predictable), stock) in
        groups(&honest).zip(groups(&predictable)).zip(&PROVIDER.kx_groups)
    {
        let share = |group: &dyn SupportedKxGroup| group.start().unwrap().pub_key().to_vec();
        assert_eq!(share(predictable), share(predictable));
        assert_ne!(share(honest), share(honest));

        let (ours, theirs) = (honest.start().unwrap(), stock.start().unwrap());
        let (our_share, their_share) = (ours.pub_key().to_vec(), theirs.pub_key().to_vec());
        assert_eq!(
            ours.complete(&their_share).unwrap().secret_bytes(),
            theirs.complete(&our_share).unwrap().secret_bytes()
        );
        for bad in [&vec![0; their_share.len()][..], &their_share[1..], &[]] {
            assert!(honest.start().unwrap().complete(bad).is_err());
        }
    }
}

/// The client began with the authority's certificate of before, so only the key can tell. That is
/// also all that tells for a certificate of release 0.2.
#[test]
fn a_running_client_refuses_a_retired_node_once_its_folder_says_so() {
    let cluster = Cluster::new();
    let operator = cluster.operator().add_node(&NewNode::default()).unwrap();
    let operator = operator.add_node(&NewNode::default()).unwrap();
    let (before, old_file) = (ClientSettings::load(cluster.dir()).unwrap(), cluster.read(CLUSTER));
    let [retired, kept] = [5, 6].map(|node| cluster.node(node));
    assert_eq!(connect(&before, "localhost", &retired), Ok(()));

    let operator = operator.change_manifest(|manifest| {
        manifest.nodes[5].retired = true;
        Ok(())
    });
    operator.unwrap().publish_addresses().unwrap();
    let after = ClientSettings::load(cluster.dir()).unwrap();
    for _ in 0..2 {
        for client in [&before, &after] {
            assert!(connect(client, "localhost", &retired).is_err());
            assert_eq!(connect(client, "localhost", &kept), Ok(()));
            assert_eq!(connect(client, "127.0.0.1", &cluster.node(0)), Ok(()));
        }
        cluster.write(CLUSTER, &old_file);
    }
}

#[test]
fn a_folder_from_before_a_node_was_added_can_still_shut_it_out_or_certify_it_again() {
    let cluster = Cluster::new();
    let operator = cluster.operator().add_node(&NewNode::default()).unwrap();
    let operator = operator.add_node(&NewNode::default()).unwrap();
    let [retired, kept] = [cluster.node(5), cluster.node(6)];
    let secrets = cluster.read("node-6/enclave.json");
    for file in ["operator/added-nodes.json", "node-5/enclave.json", "node-6/enclave.json"] {
        std::fs::remove_file(cluster.dir().join(file)).unwrap();
    }

    let operator = operator.change_manifest(|manifest| {
        manifest.nodes[5].retired = true;
        Ok(())
    });
    operator.unwrap().publish_addresses().unwrap();
    let client = ClientSettings::load(cluster.dir()).unwrap();
    assert!(connect(&client, "localhost", &retired).is_err());
    assert_eq!(connect(&client, "localhost", &kept), Ok(()));

    let reissue = || cluster.operator().reissue_certificate(6, &["elsewhere"]);
    cluster.write("node-6/enclave.json", &cluster.read("node-0/enclave.json"));
    assert!(reissue().unwrap_err().to_string().contains("put back node-6/enclave.json"));
    cluster.write("node-6/enclave.json", &secrets);
    reissue().unwrap();
    assert_eq!(connect(&client, "elsewhere", &cluster.node(6)), Ok(()));
}

#[test]
fn no_cluster_is_planned_with_a_host_that_no_certificate_can_name() {
    let dir = tempfile::tempdir().unwrap();
    let mut args = pawl_plan::PlanArgs::loopback(dir.path(), 5, 8, 7000);
    use_hosts(&mut args, "a.example.\nb\nc\nd\ne");
    let refusal = pawl_plan::plan(&args).map(drop).unwrap_err().to_string();
    let (_file, cause) = refusal.split_once(": ").unwrap();
    assert_eq!(cause, r#"line 1 is "a.example.": "a.example." must not end with a dot"#);
}

/// As the redis crate does, and the library of release 0.2.
fn connect_by_the_authority_alone(cluster: &Cluster, host: &str, node: NodeId) -> bool {
    let mut roots = RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(cluster.dir().join("clients/ca.pem")).unwrap())
        .unwrap();
    let config = ClientConfig::builder_with_provider(PROVIDER.clone());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(roots).with_no_client_auth();
    let dialler = ClientConnection::new(config.into(), host.to_owned().try_into().unwrap());
    let listener = ServerConnection::new(cluster.node(node).client_tls.clone().unwrap());
    handshake(dialler.unwrap(), listener.unwrap()).is_ok()
}

#[test]
fn a_retirement_shuts_out_that_node_alone_for_either_kind_of_client() {
    let cluster = Cluster::planned_with(|args| use_hosts(args, "a.example\nb\nc\nd\ne\nf"));
    let operator =
        cluster.operator().add_node(&NewNode { host: Some("g".into()), ..NewNode::default() });
    assert!(connect_by_the_authority_alone(&cluster, "localhost", 6));
    let operator = operator.unwrap().change_manifest(|manifest| {
        manifest.nodes[6].retired = true;
        Ok(())
    });
    operator.unwrap().publish_addresses().unwrap();
    assert!(connect_by_the_authority_alone(&cluster, "a.example.", 0));
    assert!(!connect_by_the_authority_alone(&cluster, "localhost", 6));
    let client = ClientSettings::load(cluster.dir()).unwrap();
    assert_eq!(connect(&client, "localhost", &cluster.node(0)), Ok(()));
    assert!(connect(&client, "localhost", &cluster.node(6)).is_err());
}

#[test]
fn no_certificate_is_reissued_for_a_name_that_a_retirement_would_spoil() {
    let cluster = Cluster::new();
    let reissue = |name| cluster.operator().reissue_certificate(0, &["10.0.0.1", name]);
    for name in ["*.pawl", "a.example.", "*.example.net.", "100::3", "0100:0::0"] {
        assert!(reissue(name).is_err(), "{name}");
    }
    for name in ["*.pawl.internal", "pawl", "db_1.example", "db.invalid", "::1"] {
        reissue(name).unwrap();
    }
}

#[test]
fn clients_verify_a_node_by_its_host_and_cluster() {
    let cluster = Cluster::planned_with(|args| use_hosts(args, "a.example\nb\nc\nd\n10.0.0.5"));
    let client = ClientSettings::load(cluster.dir()).unwrap();
    for host in ["a.example", "localhost", "127.0.0.1"] {
        assert_eq!(connect(&client, host, &cluster.node(0)), Ok(()));
    }
    assert_eq!(connect(&client, "10.0.0.5", &cluster.node(4)), Ok(()));
    assert!(connect(&client, "localhost", &Cluster::new().node(0)).is_err());

    assert!(connect(&client, "moved.example", &cluster.node(0)).is_err());
    cluster.operator().reissue_certificate(0, &["moved.example"]).unwrap();
    assert_eq!(connect(&client, "moved.example", &cluster.node(0)), Ok(()));
}

/// Whether the library accepts a certificate that has expired, and then one that is not valid yet.
fn library_overlooks_dates_of(authority: &str) -> [bool; 2] {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

    let (dir, mut root) = (tempfile::tempdir().unwrap(), CertificateParams::default());
    pawl_plan::plan(&pawl_plan::PlanArgs::loopback(dir.path(), 5, 1, 7000)).unwrap();
    root.distinguished_name.push(DnType::CommonName, authority);
    root.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let root = CertifiedIssuer::self_signed(root, KeyPair::generate().unwrap()).unwrap();
    let library = pawl_client::folder::ClientSettings::load(dir.path()).unwrap();
    std::fs::write(dir.path().join("clients/ca.pem"), root.pem()).unwrap();
    let folder = dir.path().join("node-0");
    let enclave: pawl_trust::EnclaveFile =
        pawl_trust::files::read_json(&folder.join("enclave.json")).unwrap();
    let key = KeyPair::try_from(enclave.client_key.0.as_slice()).unwrap();

    let accepts = |host: &str, years: [i32; 2]| {
        let mut params = CertificateParams::new([host.to_owned()]).unwrap();
        [params.not_before, params.not_after] = years.map(|it| rcgen::date_time_ymd(it, 1, 1));
        let certificate = params.signed_by(&key, &root).unwrap();
        std::fs::write(folder.join("certificate.pem"), certificate.pem()).unwrap();
        let config = pawl_trust::NodeFolder::open(&folder).unwrap().client_tls.unwrap();
        let mut node = ServerConnection::new(config).unwrap();
        let mut client = library.start_tls(&library.addresses[0]).unwrap().unwrap();
        let (mut hello, mut reply) = (Vec::new(), Vec::new());
        client.write_tls(&mut hello).unwrap();
        node.read_tls(&mut &hello[..]).unwrap();
        node.process_new_packets().unwrap();
        node.write_tls(&mut reply).unwrap();
        client.read_tls(&mut &reply[..]).unwrap();
        client.process_new_packets().is_ok() && !client.is_handshaking()
    };
    assert!(accepts("127.0.0.1", [2000, 3000]) && !accepts("elsewhere", [2000, 2001]));
    [[2000, 2001], [3000, 3001]].map(|years| accepts("127.0.0.1", years))
}

#[test]
fn dates_bind_the_library_only_under_a_companys_authority() {
    let own = format!("Pawl cluster {}", Cluster::new().operator().authority.cluster);
    for name in [own.clone(), format!("{own} (2)")] {
        assert_eq!(library_overlooks_dates_of(&name), [true, true], "{name}");
    }
    for name in
        ["Example Corp", "Example Pawl cluster root", "Pawl cluster 01", &format!("{own} CA")]
    {
        assert_eq!(library_overlooks_dates_of(name), [false, false], "{name}");
    }
}

#[test]
fn a_file_of_certificates_is_read_whole_however_it_was_saved() {
    let (dir, mut root) = (tempfile::tempdir().unwrap(), rcgen::CertificateParams::default());
    root.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    root.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    let new_root = || root.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem();
    let (first, second, path) = (new_root(), new_root(), dir.path().join("roots.pem"));
    let read = |bytes: &[u8]| {
        std::fs::write(&path, bytes).unwrap();
        pawl_plan::read_authority(&path).map_err(|it| it.to_string())
    };
    let clean = format!("{first}{second}");
    for text in [
        format!("{}{}", first.trim(), second.trim()),
        format!("\u{feff}{first}\u{feff}{second}"),
        clean.replace('\n', "\r\n    "),
        clean.replace('\n', " "),
    ] {
        assert_eq!(read(text.as_bytes()).as_ref(), Ok(&clean), "{text}");
    }
    let wide = Vec::from_iter(format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(read(&wide).as_ref(), Ok(&clean));
    assert!(read(&clean.as_bytes()[..clean.len() - 99]).unwrap_err().contains("cut short"));
}

/// A company's certificate has no name by which to refuse it.
#[test]
fn the_library_refuses_both_keys_of_a_node_that_is_retired_during_a_rotation() {
    for has_dropped_old_keys in [false, true] {
        let cluster = Cluster::new();
        cluster.operator().add_node(&NewNode::default()).unwrap();
        cluster.operator().begin_rotation(&pawl_plan::Certifier::AsBefore).unwrap();
        let pawl_operator_core::Rotation { old, new } = cluster.operator().rotation().unwrap();
        for (in_use, spare) in [(old, Some(new)), (new, Some(old)), (new, None)] {
            cluster.operator().list_keys(pawl_core::ListedKeys { in_use, spare }).unwrap();
        }
        cluster.operator().endorse_access().unwrap();
        let enclave: pawl_trust::EnclaveFile =
            pawl_trust::files::read_json(&cluster.dir().join("node-5/enclave.json")).unwrap();
        if has_dropped_old_keys {
            cluster.operator().drop_old_keys().unwrap();
        }
        let operator = cluster.operator().change_manifest(|manifest| {
            manifest.nodes[5].retired = true;
            Ok(())
        });
        operator.unwrap().publish_addresses().unwrap();
        std::fs::remove_dir_all(cluster.dir().join("node-5")).unwrap();
        cluster.operator().end_rotation().unwrap();

        for key in [enclave.client_key, enclave.next.unwrap().client_key] {
            let key = rcgen::KeyPair::try_from(key.0.as_slice()).unwrap();
            assert!(cluster.read(CLUSTER).contains(&hex::encode(key.public_key_raw())));
        }
    }
}

#[test]
fn a_running_client_trusts_a_restored_node_only_with_the_whole_restored_folder() {
    let cluster = Cluster::new();
    let operator = cluster.operator().add_node(&NewNode::default()).unwrap();
    let (client, node) = (ClientSettings::load(cluster.dir()).unwrap(), cluster.node(5));
    let [roots, list] = ["clients/ca.pem", CLUSTER].map(|it| cluster.read(it));
    let operator = operator.change_manifest(|manifest| {
        manifest.nodes[5].retired = true;
        Ok(())
    });
    operator.unwrap().publish_addresses().unwrap();
    assert!(connect(&client, "localhost", &node).is_err());
    cluster.write("clients/ca.pem", &roots);
    cluster.write(CLUSTER, &list[..list.len() / 2]);
    assert!(connect(&client, "localhost", &node).is_err());
    cluster.write(CLUSTER, &list);
    assert_eq!(connect(&client, "localhost", &node), Ok(()));
}

#[test]
fn a_rotation_writes_linked_keys_where_the_link_leads() {
    let (cluster, volume) = (Cluster::new(), tempfile::tempdir().unwrap());
    let (link, keys) = (cluster.dir().join("operator/keys.json"), volume.path().join("keys.json"));
    std::fs::rename(&link, &keys).unwrap();
    std::os::unix::fs::symlink(&keys, &link).unwrap();
    cluster.operator().begin_rotation(&pawl_plan::Certifier::AsBefore).unwrap();
    assert!(link.is_symlink() && cluster.operator().rotation().is_some());
}

#[test]
fn a_replacement_shuts_out_the_old_machine_alone_for_peers_and_either_kind_of_client() {
    let (cluster, operator) = crate::spares::with_a_spare();
    let old = cluster.node(2);
    let operator = crate::spares::replace(&operator, 2, 5).unwrap();
    operator.publish_addresses().unwrap();
    operator.reissue_certificate(2, &["spare"]).unwrap();
    let client = ClientSettings::load(cluster.dir()).unwrap();
    for (folder, is_trusted) in [(0, true), (2, false), (5, true)] {
        assert_eq!(connect_by_the_authority_alone(&cluster, "localhost", folder), is_trusted);
        assert_eq!(connect(&client, "localhost", &cluster.node(folder)).is_ok(), is_trusted);
    }
    let (peer, spare) = (cluster.node(0).peer_tls.clone(), cluster.node(5).peer_tls.clone());
    assert!(handshake(peer.dial(2).unwrap(), spare.accept().unwrap()).is_ok());
    assert!(handshake(peer.dial(2).unwrap(), old.peer_tls.accept().unwrap()).is_err());
    assert!(handshake(old.peer_tls.dial(0).unwrap(), peer.accept().unwrap()).is_err());
}
