//! Certificates from an authority that is not Pawl's. The `openssl` program plays the company.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::UNIX_EPOCH;

use pawl_chaos::cluster::Cluster;
use pawl_client::{Blocking, Config};

use crate::logins::{launch_secure, log_in};
use crate::support::*;

pub const NEW_KEY: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
pub const SIGNS: &str = "-addext keyUsage=keyCertSign";

#[test]
fn a_company_certifies_the_nodes_and_renews_with_no_restart() {
    let (cluster, office) = (launch_secure(), tempfile::tempdir().unwrap());
    let (office, at) = (office.path(), office.path().display());
    assert_eq!(days_left(&cluster, 0), 3653);
    for root in ["root", "other"] {
        openssl(
            office,
            &format!(
                "req -x509 {NEW_KEY} {SIGNS} -days 900 -subj /CN={root} -keyout {root}.key -out {root}.pem"
            ),
        );
    }
    openssl(
        office,
        &format!(
            "req -x509 {NEW_KEY} {SIGNS} -days 400 -subj /CN=issuing -CA root.pem -CAkey root.key -keyout issuing.key -out issuing.pem"
        ),
    );
    // The issuer's certificate comes first, and the lines end as on Windows.
    let sign = |node: usize, request: &str, by: &str, days: i32| {
        let request = cluster.node_dir(node).join(request);
        let own = openssl(
            office,
            &format!(
                "x509 -req -in {} -copy_extensions copy -CA {by}.pem -CAkey {by}.key -days {days}",
                request.display()
            ),
        );
        let chain = fs::read_to_string(office.join(format!("{by}.pem"))).unwrap() + &own;
        fs::write(office.join("signed.pem"), chain.replace('\n', "\r\n")).unwrap();
        format!("certificate --install {at}/signed.pem")
    };

    assert_says(
        &fails(&cluster, &format!("rotate-keys --yes --authority {at}/root.key")),
        "no certificate",
    );
    assert_says(
        &succeeds(&cluster, &format!("rotate-keys --yes --authority {at}/root.pem")),
        "next-certificate.csr",
    );
    assert_says(&fails(&cluster, "rotate-keys --finish --yes"), "no valid certificate");
    assert_says(
        &fails(&cluster, &sign(0, "next-certificate.csr", "other", 90)),
        "does not lead to",
    );
    for node in ALL {
        succeeds(&cluster, &sign(node, "next-certificate.csr", "issuing", 90));
    }
    succeeds(&cluster, "rotate-keys --finish --yes");
    let trusted = fs::read(cluster.dir().join("clients/ca.pem")).unwrap();
    assert_eq!(trusted, fs::read(office.join("root.pem")).unwrap());
    let mut client = log_in(&cluster, 0, "writer");
    assert_eq!(ask(&mut client, "SET key value"), "OK");
    let library = Blocking::connect(Config::from_folder(cluster.dir(), "reader").unwrap()).unwrap();
    assert!(library.wait(library.get("key")).is_ok());
    assert_eq!(days_left(&cluster, 0), 90);

    // A file that is damaged changes nothing, and the metric goes by the first in the chain to expire.
    fs::write(cluster.node_dir(0).join("certificate.pem"), "half").unwrap();
    eventually("a warning", || cluster.log(0).contains("keeping those in use"));
    assert_eq!(ask(&mut log_in(&cluster, 0, "reader"), "GET key"), "value");
    succeeds(&cluster, &sign(0, "certificate.csr", "issuing", 500));
    eventually("the renewal", || days_left(&cluster, 0) == 400);
    assert_eq!(ask(&mut client, "GET key"), "value");
    assert_eq!(ask(&mut log_in(&cluster, 0, "reader"), "GET key"), "value");

    // The company's certificates for the old keys stay valid, so the library has to know those keys.
    succeeds(&cluster, "rotate-keys --yes");
    for node in ALL {
        succeeds(&cluster, &sign(node, "next-certificate.csr", "issuing", 90));
    }
    succeeds(&cluster, "rotate-keys --finish --yes");
    let listed: pawl_client::folder::ClusterFile =
        pawl_trust::files::read_json(&cluster.dir().join("clients/cluster.json")).unwrap();
    assert_eq!(listed.retired_keys.len(), ALL.len());
    assert!(Blocking::connect(Config::from_folder(cluster.dir(), "reader").unwrap()).is_ok());
}

#[test]
fn no_chain_is_accepted_that_openssl_would_refuse() {
    let (cluster, office) = (launch_secure(), tempfile::tempdir().unwrap());
    let (office, at) = (office.path(), office.path().display());
    let make = |name: &str, more: &str| {
        let files = format!("-keyout {name}.key -out {name}.pem");
        openssl(office, &format!("req -x509 {NEW_KEY} -subj /CN={name} {files} {more}"));
        format!("rotate-keys --yes --authority {at}/{name}.pem")
    };
    let sign = |by: &str, extensions: &str| {
        fs::write(office.join("extensions"), extensions).unwrap();
        let request = cluster.node_dir(0).join("next-certificate.csr");
        let words =
            format!("-copy_extensions copy -extfile extensions -CA {by}.pem -CAkey {by}.key");
        let own = openssl(office, &format!("x509 -req -in {} {words}", request.display()));
        let issuer = fs::read_to_string(office.join(format!("{by}.pem"))).unwrap();
        fs::write(office.join("signed.pem"), own + &issuer).unwrap();
        format!("certificate --install {at}/signed.pem")
    };
    let root =
        make("root", &format!("{SIGNS} -addext basicConstraints=critical,CA:TRUE,pathlen:0"));
    for (command, fault) in [
        (make("bare", "-days 9"), "keyUsage"),
        (make("lax", &format!("{SIGNS} -addext basicConstraints=CA:TRUE")), "critical"),
        (make("mail", &format!("{SIGNS} -addext extendedKeyUsage=emailProtection")), "serverAuth"),
        (make("issuing", &format!("{SIGNS} -CA root.pem -CAkey root.key")), "not self-signed"),
    ] {
        assert_says(&fails(&cluster, &command), fault);
    }
    succeeds(&cluster, &root);
    assert_says(&fails(&cluster, &sign("issuing", "keyUsage=digitalSignature")), "pathlen");
    assert_says(&fails(&cluster, &sign("root", "keyUsage=cRLSign")), "digitalSignature");
    let nameless = sign("root", "authorityKeyIdentifier=none");
    assert_says(&fails(&cluster, &nameless), "authorityKeyIdentifier");
    succeeds(&cluster, &sign("root", "keyUsage=digitalSignature"));
}

fn days_left(cluster: &Cluster, node: usize) -> u64 {
    let expiry = cluster.metric(node, "pawl_certificate_expiry_timestamp_seconds").unwrap();
    (expiry - UNIX_EPOCH.elapsed().unwrap().as_secs()).div_ceil(24 * 3600)
}

pub fn openssl(dir: &Path, args: &str) -> String {
    let done = Command::new("openssl").args(args.split(' ')).current_dir(dir).output().unwrap();
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
    String::from_utf8(done.stdout).unwrap()
}
