//! The kernel's account of TCP sockets over IPv4, by `sock_diag(7)`.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::netlink::{SOCK_DIAG, SocketAddrNetlink};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, sockopt};

use crate::record::{Path, Traffic};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLMSG_ERROR: u16 = 2;
const NLMSG_DONE: u16 = 3;
/// `NLM_F_REQUEST | NLM_F_DUMP`.
const DUMP: u16 = 0x301;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
const INET_DIAG_INFO: u16 = 2;
const INET_DIAG_CONG: u16 = 4;
const INET_DIAG_REQ_BYTECODE: u16 = 1;
const INET_DIAG_BC_S_COND: u8 = 7;
const SKNLGRP_INET_TCP_DESTROY: u32 = 1;
/// `ESTABLISHED`, `SYN_SENT` and `CLOSE_WAIT`, in which a socket's own side has not closed it.
const HELD_STATES: [u8; 3] = [1, 2, 8];
/// All but `LISTEN`, and `SYN_RECV` and `TIME_WAIT`, which keep no counts.
const COUNTED_STATES: u32 = 0xfff & !(1 << 10 | 1 << 3 | 1 << 6);
const HEADER_BYTES: usize = 16;
const DIAG_MSG_BYTES: usize = 72;
// Offsets in `struct tcp_info`.
const TCPI_PMTU: usize = 60;
const TCPI_TOTAL_RETRANS: usize = 100;
const TCPI_BYTES_ACKED: usize = 120;
const TCPI_BYTES_RECEIVED: usize = 128;
const TCPI_SEGS_OUT: usize = 136;
const TCPI_SEGS_IN: usize = 140;
const TCPI_MIN_RTT: usize = 148;
const TCPI_DATA_SEGS_OUT: usize = 156;
/// Shortest round trips, in microseconds, of a path between sites. The largest stands for none yet.
const FAR_MICROS: Range<u32> = 20_000..u32::MAX;
const DATAGRAM_BYTES_MAX: usize = 64 << 10;
const CLOSINGS_BUFFER_BYTES: usize = 64 << 20;

/// One socket at one moment.
#[derive(Clone, Debug)]
pub struct Socket {
    /// Names it for as long as the kernel runs.
    pub cookie: u64,
    pub local: SocketAddrV4,
    pub remote_port: u16,
    /// Zero while no process has it open.
    pub inode: u32,
    pub is_held: bool,
    /// Since it was made.
    pub traffic: Traffic,
    /// A socket that has gone does not tell.
    pub path: Option<Path>,
}

fn field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

/// Cuts `bytes` into netlink's aligned items, each of which begins with its own length.
fn items(mut bytes: &[u8], length: fn(&[u8]) -> Option<usize>) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let item = bytes.get(..length(bytes).filter(|length| *length > 0)?)?;
        bytes = bytes.get(item.len().next_multiple_of(4)..).unwrap_or_default();
        Some(item)
    })
}

/// Each message's type and body.
fn messages(datagram: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    let all = items(datagram, |bytes| Some(u32::from_ne_bytes(field(bytes, 0)?) as usize));
    all.filter_map(|one| Some((u16::from_ne_bytes(field(one, 4)?), one.get(HEADER_BYTES..)?)))
}

/// Reads a `struct inet_diag_msg` and its attributes.
fn socket(body: &[u8]) -> Option<Socket> {
    let length = |bytes: &[u8]| Some(u16::from_ne_bytes(field(bytes, 0)?).into());
    let attribute = |kind: u16| {
        let mut attributes = items(body.get(DIAG_MSG_BYTES..)?, length);
        attributes.find(|one| field(one, 2) == Some(kind.to_ne_bytes()))?.get(4..)
    };
    let info = attribute(INET_DIAG_INFO)?;
    let number = |offset| field(info, offset).map(u32::from_ne_bytes);
    let count = |offset| number(offset).map(u64::from);
    let bytes = |offset| field(info, offset).map(u64::from_ne_bytes);
    let path = |name: &[u8]| {
        Some(Path {
            is_far: FAR_MICROS.contains(&number(TCPI_MIN_RTT)?),
            packet_bytes: number(TCPI_PMTU)?,
            congestion_control: String::from_utf8_lossy(name).trim_end_matches('\0').into(),
        })
    };
    Some(Socket {
        cookie: u64::from_ne_bytes(field(body, 44)?),
        local: SocketAddrV4::new(field::<4>(body, 8)?.into(), u16::from_be_bytes(field(body, 4)?)),
        remote_port: u16::from_be_bytes(field(body, 6)?),
        inode: u32::from_ne_bytes(field(body, 68)?),
        is_held: HELD_STATES.contains(&body[1]),
        traffic: Traffic {
            segments: count(TCPI_SEGS_OUT)? + count(TCPI_SEGS_IN)?,
            data_segments: count(TCPI_DATA_SEGS_OUT)?,
            retransmitted: count(TCPI_TOTAL_RETRANS)?,
            sent_bytes: bytes(TCPI_BYTES_ACKED)?,
            received_bytes: bytes(TCPI_BYTES_RECEIVED)?,
        },
        path: attribute(INET_DIAG_CONG).and_then(path),
    })
}

fn open() -> io::Result<OwnedFd> {
    let (family, kind) = (AddressFamily::NETLINK, SocketType::RAW);
    Ok(net::socket_with(family, kind, SocketFlags::CLOEXEC, Some(SOCK_DIAG))?)
}

/// Asks for the sockets that are bound to `address`.
fn request(address: Ipv4Addr) -> Vec<u8> {
    // One test, which on failure jumps past the end: its code, two jumps, and the address to match.
    let test =
        [&[INET_DIAG_BC_S_COND, 16][..], &20_u16.to_ne_bytes(), &[AF_INET, 32, 0, 0]].concat();
    let filter = [&test[..], &(-1_i32).to_ne_bytes(), &address.octets()].concat();
    let body = [
        &[AF_INET, IPPROTO_TCP, 1 << (INET_DIAG_INFO - 1) | 1 << (INET_DIAG_CONG - 1), 0][..],
        &COUNTED_STATES.to_ne_bytes(),
        &[0; 48],
        &(4 + filter.len() as u16).to_ne_bytes(),
        &INET_DIAG_REQ_BYTECODE.to_ne_bytes(),
        &filter,
    ]
    .concat();
    let length = ((HEADER_BYTES + body.len()) as u32).to_ne_bytes();
    [&length[..], &SOCK_DIAG_BY_FAMILY.to_ne_bytes(), &DUMP.to_ne_bytes(), &[0; 8], &body].concat()
}

/// Lists the connections that are bound to one address. It keeps its descriptor, since a listing
/// matters most when the lab has none to spare.
pub struct Lister {
    kernel: OwnedFd,
    request: Vec<u8>,
}

impl Lister {
    pub fn new(address: Ipv4Addr) -> io::Result<Self> {
        Ok(Self { kernel: open()?, request: request(address) })
    }

    pub fn list(&self) -> io::Result<Vec<Socket>> {
        let (mut buffer, mut sockets) = (vec![0; DATAGRAM_BYTES_MAX], Vec::new());
        net::send(&self.kernel, &self.request, SendFlags::empty())?;
        loop {
            let receive = || net::recv(&self.kernel, &mut buffer[..], RecvFlags::empty());
            let (length, _) = rustix::io::retry_on_intr(receive)?;
            for (kind, body) in messages(&buffer[..length]) {
                if matches!(kind, NLMSG_DONE | NLMSG_ERROR) {
                    return match field(body, 0).map_or(0, i32::from_ne_bytes) {
                        0 => Ok(sockets),
                        code => Err(io::Error::from_raw_os_error(-code)),
                    };
                }
                sockets.extend(socket(body));
            }
        }
    }
}

/// Tells the last counts of each socket that goes away, which no listing would show.
pub struct Closings {
    kernel: OwnedFd,
    buffer: Vec<u8>,
    /// The kernel dropped some.
    pub has_overflowed: bool,
}

impl Closings {
    pub fn subscribe() -> io::Result<Self> {
        let kernel = open()?;
        net::bind(&kernel, &SocketAddrNetlink::new(0, 1 << (SKNLGRP_INET_TCP_DESTROY - 1)))?;
        // Only a privileged process gets more than the system's limit.
        sockopt::set_socket_recv_buffer_size_force(&kernel, CLOSINGS_BUFFER_BYTES)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&kernel, CLOSINGS_BUFFER_BYTES))?;
        Ok(Self { kernel, buffer: vec![0; DATAGRAM_BYTES_MAX], has_overflowed: false })
    }

    /// Waits up to `patience` for the next. `None` if there is none yet.
    pub fn next(&mut self, patience: Duration) -> io::Result<Option<Socket>> {
        let patience = Some(patience.max(Duration::from_micros(1)));
        sockopt::set_socket_timeout(&self.kernel, sockopt::Timeout::Recv, patience)?;
        match net::recv(&self.kernel, &mut self.buffer[..], RecvFlags::empty()) {
            Ok((length, _)) => Ok(messages(&self.buffer[..length]).find_map(|one| socket(one.1))),
            Err(Errno::AGAIN | Errno::INTR) => Ok(None),
            Err(Errno::NOBUFS) => {
                self.has_overflowed = true;
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }
}
