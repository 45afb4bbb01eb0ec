//! Counts the traffic and connections of one replica, socket by socket.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::net::SocketAddrV4;

use rustc_hash::{FxHashMap, FxHashSet};

use super::sock_diag::{Lister, Socket};
use crate::record::{Path, Traffic};

/// The sockets of one process.
pub struct SocketMeter {
    lister: Lister,
    /// Where it listens. Its own connections come from the same IP address.
    listen: SocketAddrV4,
    /// The lab's own traffic on that address: to the operator's port, and at a relay's.
    operator_port: u16,
    relay_port: Option<u16>,
    /// No other process connects from that address.
    is_alone: bool,
    /// The counts of each socket when it was last seen, or `None` if it is someone else's.
    seen: FxHashMap<u64, Option<Traffic>>,
    traffic: Traffic,
    /// All that listings have shown, by kind of connection.
    pub paths: BTreeMap<Path, Traffic>,
}

impl SocketMeter {
    pub fn new(
        listen: SocketAddrV4,
        operator_port: u16,
        relay_port: Option<u16>,
        is_alone: bool,
    ) -> io::Result<Self> {
        let (lister, (seen, traffic, paths)) = (Lister::new(*listen.ip())?, Default::default());
        Ok(Self { lister, listen, operator_port, relay_port, is_alone, seen, traffic, paths })
    }

    /// Counts what is new on `socket`, and returns whether it is the process's. `has_open` says
    /// whether the process has an inode open.
    fn count(&mut self, socket: &Socket, has_open: impl FnOnce(u32) -> bool) -> bool {
        let Socket { local, remote_port, inode, .. } = *socket;
        let is_own = || {
            let is_for_lab = [local.port(), remote_port].contains(&self.operator_port)
                || self.relay_port == Some(local.port());
            local == self.listen || !is_for_lab && (self.is_alone || has_open(inode))
        };
        let Some(seen) =
            self.seen.entry(socket.cookie).or_insert_with(|| is_own().then(Traffic::default))
        else {
            return false;
        };
        let new = socket.traffic.zip(std::mem::replace(seen, socket.traffic), u64::saturating_sub);
        self.traffic += new;
        socket.path.iter().for_each(|path| *self.paths.entry(path.clone()).or_default() += new);
        true
    }

    /// Takes in the last counts of any socket that has gone.
    pub fn close(&mut self, socket: &Socket) {
        if socket.local.ip() == self.listen.ip() {
            self.count(socket, |_| false);
            self.seen.remove(&socket.cookie);
        }
    }

    /// The traffic since the last sample, and the connections held now.
    pub fn sample(&mut self, process: Option<u32>) -> io::Result<(Traffic, u32)> {
        let (mut inodes, mut held) = (None, 0);
        for socket in self.lister.list()? {
            let has_open =
                |inode| inodes.get_or_insert_with(|| open_sockets(process)).contains(&inode);
            held += u32::from(self.count(&socket, has_open) && socket.is_held);
        }
        Ok((std::mem::take(&mut self.traffic), held))
    }
}

fn open_sockets(process: Option<u32>) -> FxHashSet<u32> {
    let files = process.and_then(|process| fs::read_dir(format!("/proc/{process}/fd")).ok());
    let inode = |file: fs::DirEntry| {
        let target = fs::read_link(file.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    };
    files.into_iter().flatten().flatten().filter_map(inode).collect()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{SocketAddr, TcpListener, TcpStream};
    use std::time::Duration;

    use super::*;
    use crate::cluster::sock_diag::Closings;

    /// Each round trip is two segments at either end, since the answer carries the acknowledgement.
    fn talk(listener: &TcpListener, round_trips: usize) -> [TcpStream; 2] {
        let caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut ends = [caller, listener.accept().unwrap().0];
        for _ in 0..2 * round_trips {
            ends[0].write_all(b"x").unwrap();
            ends[1].read_exact(&mut [0]).unwrap();
            ends.reverse();
        }
        ends
    }

    #[test]
    fn only_a_replicas_own_sockets_count_and_so_do_those_that_close_between_samples() {
        let [own, other] = [(); 2].map(|()| TcpListener::bind("127.15.0.1:0").unwrap());
        let SocketAddr::V4(listen) = own.local_addr().unwrap() else { unreachable!() };
        let (mut meter, mut closings) =
            (SocketMeter::new(listen, 0, None, false).unwrap(), Closings::subscribe().unwrap());
        let _open = (talk(&own, 100), talk(&own, 0), talk(&other, 500));
        let (traffic @ Traffic { segments, .. }, connections) = meter.sample(None).unwrap();
        assert!((200..300).contains(&segments) && connections == 2, "{segments}, {connections}");
        // The last byte may not have been acknowledged yet.
        assert!((99..=100).contains(&traffic.sent_bytes) && traffic.received_bytes == 100);
        let control = fs::read_to_string("/proc/sys/net/ipv4/tcp_congestion_control").unwrap();
        let (path, _) = meter.paths.first_key_value().unwrap();
        assert_eq!((&*path.congestion_control, path.is_far), (control.trim(), false));

        drop(talk(&own, 300));
        let mut closed =
            std::iter::repeat_with(|| closings.next(Duration::from_millis(10)).unwrap());
        let last = closed.by_ref().take(1 << 14).flatten().find(|socket| socket.local == listen);
        meter.close(&last.unwrap());
        let (Traffic { segments, .. }, connections) = meter.sample(None).unwrap();
        assert!((600..900).contains(&segments) && connections == 2, "{segments}, {connections}");
    }
}
