//! What is asked of the kernel's TCP beyond reading and writing. None of it needs a privilege or
//! a setting, and only Linux gives the part that concerns sending.

use std::time::Duration;

use guildhall_host::{Probe, RoundTrip};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

/// Probes keep a firewall's memory of a quiet connection fresh, and find out if it has lost it.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(20))
    .with_interval(Duration::from_secs(3))
    .with_retries(4);

/// The sending side of a socket, in bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sending {
    /// The smaller of the congestion window and the peer's.
    pub window: i64,
    /// What is left of those, less what is still unsent.
    pub room: i64,
    /// What it sends before its first acknowledgement, and again after each idle spell.
    pub first_window: i64,
    pub has_backlog: bool,
    pub is_delivered: bool,
    pub acknowledged: u64,
    pub received: u64,
}

/// For a connection that a server makes to another.
pub(crate) fn keep_alive(socket: &TcpStream) -> std::io::Result<()> {
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

/// Sends `bytes`, if there is room, in one packet with the end of a `socket` that is about to be closed.
pub(crate) fn send_last(socket: &TcpStream, bytes: &[u8]) {
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(socket).send_with_flags(bytes, libc::MSG_MORE | libc::MSG_NOSIGNAL);
    #[cfg(not(target_os = "linux"))]
    let _ = socket.try_write(bytes);
}

#[cfg(target_os = "linux")]
pub(crate) use linux::*;

#[cfg(target_os = "linux")]
mod linux {
    use std::os::fd::{AsRawFd, RawFd};

    use super::*;

    /// The congestion window of a new connection, and of one that has been idle, in packets.
    const FIRST_WINDOW: u32 = 10;
    /// The kernel takes no more while so much is unsent.
    const UNSENT_BYTES_MAX: u32 = 16 << 10;

    /// A little over the 40 ms for which receivers put off an acknowledgement.
    const RESEND_MARGIN_US: libc::c_int = 50_000;
    /// Linux has it from 6.15 on.
    const TCP_RTO_MIN_US: libc::c_int = 45;

    /// Nothing follows the last packet of a hello, a request or an answer, so only a timer finds it lost.
    /// That otherwise waits at least 200 ms more than the round trip. A listener passes this on.
    #[allow(unsafe_code)]
    pub(crate) fn resend_soon(socket: &impl AsRawFd) {
        let (margin, size) = (RESEND_MARGIN_US, size_of::<libc::c_int>() as libc::socklen_t);
        let from = (&raw const margin).cast();
        // SAFETY: the kernel reads `size` bytes, which `margin` has.
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_TCP, TCP_RTO_MIN_US, from, size) };
    }

    /// Names a socket that something else keeps open.
    #[derive(Clone, Copy, Debug)]
    pub(crate) struct Descriptor(RawFd);

    impl Descriptor {
        pub fn of(socket: &impl AsRawFd) -> Self {
            Self(socket.as_raw_fd())
        }

        fn info(&self) -> Option<libc::tcp_info> {
            self.filled_info().map(|(info, _)| info)
        }

        /// With how many of its bytes the kernel knows. The rest is zero.
        #[allow(unsafe_code)]
        fn filled_info(&self) -> Option<(libc::tcp_info, usize)> {
            let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
            // SAFETY: the structure is all integers, and the kernel writes at most `size` bytes.
            unsafe {
                let mut info: libc::tcp_info = std::mem::zeroed();
                let to = (&raw mut info).cast();
                let status = libc::getsockopt(self.0, libc::SOL_TCP, libc::TCP_INFO, to, &mut size);
                (status == 0).then_some((info, size as usize))
            }
        }

        pub fn has_resent(&self) -> bool {
            self.info().is_some_and(|info| info.tcpi_total_retrans > 0)
        }

        /// Whether the peer has for seconds acknowledged nothing that was sent again and again.
        pub fn seems_dead(&self) -> bool {
            self.info().is_some_and(|it| it.tcpi_retransmits >= 4 && it.tcpi_last_ack_recv >= 5000)
        }

        pub fn round_trip(&self) -> Option<RoundTrip> {
            let (info, micros) = (self.info()?, |it: u32| Duration::from_micros(it.into()));
            let smoothed = micros(info.tcpi_rtt);
            // A new or idle connection has not met the queue that there is now.
            let is_measured = info.tcpi_delivered > FIRST_WINDOW && info.tcpi_last_ack_recv < 1000;
            let queued = is_measured.then(|| smoothed.saturating_sub(micros(info.tcpi_min_rtt)));
            Some(RoundTrip { smoothed, queued })
        }

        pub fn probe(self) -> Option<Probe> {
            Some(Probe::new(move |slack| {
                let is_idle =
                    |it: &libc::tcp_info| it.tcpi_unacked == 0 && it.tcpi_notsent_bytes == 0;
                let before = self.info().filter(is_idle)?;
                let limit = Duration::from_micros(before.tcpi_min_rtt.into()) * 3 / 2 + slack;
                let (acknowledged, due) = (before.tcpi_bytes_acked, tokio::time::sleep(limit));
                Some(Box::pin(async move {
                    due.await;
                    let after = self.info()?;
                    let is_prompt = after.tcpi_bytes_acked > acknowledged;
                    // Otherwise this process was too busy to write.
                    (is_prompt || !is_idle(&after)).then_some(is_prompt)
                }))
            }))
        }

        pub fn sending(&self) -> Option<Sending> {
            self.filled_info().and_then(Self::sending_by)
        }

        /// `None` before Linux 5.4, which would seem to say that the peer's window is shut.
        fn sending_by((info, filled): (libc::tcp_info, usize)) -> Option<Sending> {
            if filled <= std::mem::offset_of!(libc::tcp_info, tcpi_snd_wnd) {
                return None;
            }
            let bytes = |packets: u32| i64::from(packets) * i64::from(info.tcpi_snd_mss);
            // The kernel shrinks an idle connection's window only when it next sends.
            let is_idle = info.tcpi_unacked == 0 && info.tcpi_last_data_sent > info.tcpi_rto / 1000;
            let congestion = info.tcpi_snd_cwnd.min(if is_idle { FIRST_WINDOW } else { u32::MAX });
            let in_flight = (info.tcpi_unacked + info.tcpi_retrans)
                .saturating_sub(info.tcpi_sacked + info.tcpi_lost);
            let first_sent = info.tcpi_bytes_sent - info.tcpi_bytes_retrans;
            let unacknowledged = first_sent.saturating_sub(info.tcpi_bytes_acked) as i64;
            let peers = i64::from(info.tcpi_snd_wnd);
            let room = (bytes(congestion) - bytes(in_flight)).min(peers - unacknowledged);
            Some(Sending {
                window: bytes(congestion).min(peers),
                room: room - i64::from(info.tcpi_notsent_bytes),
                first_window: bytes(FIRST_WINDOW),
                has_backlog: info.tcpi_notsent_bytes > 0,
                is_delivered: info.tcpi_unacked == 0,
                acknowledged: info.tcpi_bytes_acked,
                received: info.tcpi_bytes_received,
            })
        }
    }

    #[test]
    fn a_kernel_that_does_not_know_the_peers_window_says_nothing_of_the_room() {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (info, _) = Descriptor::of(&socket).filled_info().unwrap();
        // The sizes of Linux 4.19 and 5.4.
        let knows = [224, 232].map(|filled| Descriptor::sending_by((info, filled)).is_some());
        assert_eq!(knows, [false, true]);
    }

    /// Keeps a backlog out of the kernel, so that it can still be cancelled, be passed by another
    /// reply, or go by another connection.
    pub(crate) fn hold_backlog(socket: &TcpStream) -> std::io::Result<()> {
        SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)
    }

    /// BBR does not slow down for a stray loss. Stock Linux refuses it, and nothing depends on it.
    pub(crate) fn ask_for_bbr(socket: &TcpStream) {
        let _ = SockRef::from(socket).set_tcp_congestion(b"bbr");
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) use elsewhere::*;

#[cfg(not(target_os = "linux"))]
mod elsewhere {
    use super::*;

    #[derive(Clone, Copy, Debug)]
    pub(crate) struct Descriptor;

    impl Descriptor {
        pub fn of<T>(_: &T) -> Self {
            Self
        }

        pub fn has_resent(&self) -> bool {
            false
        }

        pub fn seems_dead(&self) -> bool {
            false
        }

        pub fn round_trip(&self) -> Option<RoundTrip> {
            None
        }

        pub fn probe(self) -> Option<Probe> {
            None
        }

        pub fn sending(&self) -> Option<Sending> {
            None
        }
    }

    pub(crate) fn hold_backlog(_: &TcpStream) -> std::io::Result<()> {
        Ok(())
    }

    pub(crate) fn ask_for_bbr(_: &TcpStream) {}

    pub(crate) fn resend_soon<T>(_: &T) {}
}
