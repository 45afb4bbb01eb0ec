//! A push service on loopback, with a certificate that only the servers of one test trust.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use guildhall::local::LocalServer;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

pub struct PushService {
    host: String,
    certificate: String,
    requests: mpsc::Receiver<Vec<String>>,
}

impl PushService {
    /// It redirects `/moved` to `/elsewhere`. It answers the first push to a path such as `/403` with that
    /// status and a wait of 2 s, and takes any other.
    pub fn start() -> Self {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let tls =
            ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let tls =
            tls.unwrap().with_no_client_auth().with_single_cert(vec![made.cert.der().clone()], key);
        let (tls, listener) = (Arc::new(tls.unwrap()), TcpListener::bind("127.0.0.1:0").unwrap());
        let (host, (heard, requests)) =
            (listener.local_addr().unwrap().to_string(), mpsc::channel());
        std::thread::spawn(move || {
            let mut met = std::collections::BTreeSet::new();
            for socket in listener.incoming().flatten() {
                let mut stream =
                    StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), socket);
                let lines = BufReader::new(&mut stream).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let Some(path) = head.first().and_then(|it| it.split(['/', ' ']).nth(2)) else {
                    continue;
                };
                let status = match path.parse::<u16>() {
                    Ok(status) if met.insert(status) => format!("{status} No\r\nretry-after: 2"),
                    _ if path == "moved" => "307 Moved\r\nlocation: /elsewhere".into(),
                    _ => "201 Created".into(),
                };
                drop(write!(
                    stream,
                    "HTTP/1.1 {status}\r\ncontent-length: 6\r\nconnection: close\r\n\r\nreason"
                ));
                if heard.send(head).is_err() {
                    return;
                }
            }
        });
        Self { host, certificate: made.cert.pem(), requests }
    }

    /// For the processes that start from now on.
    pub fn list_at(&self, server: &mut LocalServer) {
        let roots = server.config_file().with_file_name("push.pem");
        std::fs::write(&roots, &self.certificate).unwrap();
        server.variables.push(("SSL_CERT_FILE".into(), roots));
        let mut config = std::fs::File::options().append(true).open(server.config_file()).unwrap();
        write!(
            config,
            "[push]\nhosts = ['{}']\ncontact = 'mailto:operator@example.org'\n",
            self.host
        )
        .unwrap();
    }

    pub fn endpoint(&self, device: &str) -> String {
        format!("https://{}/{device}", self.host)
    }

    /// The lines of the next request's head, which must be for `device`.
    #[track_caller]
    pub fn next(&self, device: &str) -> Vec<String> {
        let head = self.requests.recv_timeout(Duration::from_secs(120)).expect("a push");
        assert_eq!(head[0], format!("POST /{device} HTTP/1.1"));
        head
    }
}
