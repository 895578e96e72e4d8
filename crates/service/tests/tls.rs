//! PEM files as people save and renew them, shown to real handshakes.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surefoot_service::tls::rustls::{self, ClientConnection, Connection, ServerConnection};
use surefoot_service::tls::{self, Authorities, Identity};

/// A certificate that is its own authority, and its key.
fn pair() -> (String, String) {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    (made.cert.pem(), made.signing_key.serialize_pem())
}

fn files(dir: &tempfile::TempDir) -> [PathBuf; 3] {
    ["chain.pem", "key.pem", "ca.pem"].map(|name| dir.path().join(name))
}

fn handshake(identity: &Arc<Identity>, trust: &Arc<Authorities>) -> Result<(), rustls::Error> {
    let (client, name) = (tls::client(trust.clone(), None), "localhost".try_into().unwrap());
    let mut from = Connection::from(ClientConnection::new(client.into(), name)?);
    let mut to = Connection::from(ServerConnection::new(tls::server(identity.clone()).into())?);
    while from.is_handshaking() || to.is_handshaking() {
        let mut bytes = Vec::new();
        from.write_tls(&mut bytes).unwrap();
        let mut unread = &bytes[..];
        while !unread.is_empty() {
            to.read_tls(&mut unread).unwrap();
            to.process_new_packets()?;
        }
        std::mem::swap(&mut from, &mut to);
    }
    Ok(())
}

fn eventually(what: &str, is_so: impl Fn() -> bool) {
    let start = Instant::now();
    while !is_so() {
        assert!(start.elapsed() < Duration::from_secs(20), "{what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn files_work_as_editors_and_shells_save_them() {
    let forms: [fn(&str) -> Vec<u8>; 7] = [
        |it| format!("\u{feff}{it}").into(),
        |it| it.replace('\n', "\r\n").into(),
        |it| it.replace('\n', "\r").into(),
        |it| format!("  {}", it.replace('\n', " \n  ")).into(),
        |it| format!("# joined\n\u{feff}{}", it.trim_end()).into(),
        |it| [b"friendlyName: caf\xe9\n", it.as_bytes()].concat(),
        |it| format!("\u{feff}{it}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ];
    let (dir, (certificate, secret)) = (tempfile::tempdir().unwrap(), pair());
    let [chain, key, _] = files(&dir);
    for form in forms {
        fs::write(&chain, form(&certificate)).unwrap();
        fs::write(&key, form(&secret)).unwrap();
        let identity = Identity::follow(&chain, &key).unwrap();
        handshake(&identity, &Authorities::follow(&chain).unwrap()).unwrap();
    }
}

#[test]
fn authorities_that_are_joined_with_no_newline_all_count() {
    let (dir, (certificate, secret)) = (tempfile::tempdir().unwrap(), pair());
    let [chain, key, ca] = files(&dir);
    fs::write(&chain, &certificate).and(fs::write(&key, secret)).unwrap();
    let identity = Identity::follow(&chain, &key).unwrap();
    fs::write(&ca, pair().0.trim_end().to_owned() + &certificate).unwrap();
    handshake(&identity, &Authorities::follow(&ca).unwrap()).unwrap();
}

#[test]
fn an_error_names_the_file_and_the_cause() {
    let (dir, (certificate, secret)) = (tempfile::tempdir().unwrap(), pair());
    let [chain, key, absent] = files(&dir);
    for (chain_text, key_text, wanted) in [
        (&secret[..], &secret[..], "chain.pem holds no certificate"),
        (&certificate[..200], &secret, "chain.pem is cut short"),
        (&certificate.replace("MII", "M!I"), &secret, "chain.pem is not valid PEM"),
        (&certificate, "", "key.pem holds no unencrypted private key"),
        (&certificate, &pair().1, "key.pem is not the key of the first certificate"),
    ] {
        fs::write(&chain, chain_text).unwrap();
        fs::write(&key, key_text).unwrap();
        let error = format!("{:#}", Identity::follow(&chain, &key).unwrap_err());
        assert!(error.contains(wanted), "{error}");
    }
    assert!(format!("{:#}", Authorities::follow(&absent).unwrap_err()).contains("ca.pem: No such"));
}

#[test]
fn a_renewal_is_taken_once_it_is_whole() {
    let (dir, old, new) = (tempfile::tempdir().unwrap(), pair(), pair());
    let [chain, key, ca] = files(&dir);
    for (file, text) in [(&chain, &old.0), (&key, &old.1), (&ca, &old.0)] {
        fs::write(file, text).unwrap();
    }
    let identity = Identity::follow(&chain, &key).unwrap();
    let trust = Authorities::follow(&ca).unwrap();

    fs::write(&chain, &new.0).unwrap();
    fs::write(&ca, &new.0[..200]).unwrap();
    std::thread::sleep(Duration::from_millis(2_500));
    handshake(&identity, &trust).expect("half a renewal changes nothing");

    fs::write(&key, &new.1).unwrap();
    eventually("the new certificate is shown", || handshake(&identity, &trust).is_err());
    fs::write(&ca, &new.0).unwrap();
    eventually("the new authority is trusted", || handshake(&identity, &trust).is_ok());
}
