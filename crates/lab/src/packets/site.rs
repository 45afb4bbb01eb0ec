//! One site: a network namespace with no name, whose only way out is a TUN device.

use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use anyhow::{Context, ensure};
use rustix::thread::UnshareFlags;
use tun_tap::{Iface, Mode};

use super::line::Line;
use crate::cluster::process::{Process, Spawner};

const DEVICE: &str = "far";
/// Packets that may wait for the relay to be scheduled.
const UNREAD_MAX: usize = 20_000;
/// On their way along one line. More are dropped.
const PACKETS_MAX: usize = 1 << 16;

/// The hosts `10.NUMBER.0.0/24`. It goes when the process and its children have.
pub struct Site {
    number: u8,
    device: Iface,
    spawner: Spawner,
}

impl Site {
    pub fn create(number: u8, packet_bytes: u16, control: &str) -> anyhow::Result<Self> {
        // A namespace is a thread's, and passes to the children of that thread.
        let (spawner, device) = Spawner::start(|| {
            #[expect(deprecated, reason = "it is unsound only for the table of descriptors")]
            rustix::thread::unshare(UnshareFlags::NEWNET).context(
                "cannot make a network namespace; run as root, or under `unshare --map-root-user`",
            )?;
            Iface::without_packet_info(DEVICE, Mode::Tun).context("cannot use /dev/net/tun")
        });
        let site = Self { number, device: device?, spawner };
        site.ip("link set lo up".split(' '))?;
        site.ip(
            format!("link set {DEVICE} mtu {packet_bytes} txqueuelen {UNREAD_MAX} up").split(' ')
        )?;
        // Clients call from an address that no replica has.
        let own = Ipv4Addr::new(10, number, 0, 254);
        for route in [
            format!("local {own} dev lo"),
            format!("local 10.{number}.0.0/24 dev lo src {own}"),
            format!("10.0.0.0/8 dev {DEVICE} src {own}"),
        ] {
            // A locked route gives its congestion control to every connection, and refuses any other.
            site.ip(format!("route add {route} congctl lock").split(' ').chain([control]))?;
        }
        Ok(site)
    }

    fn ip<'a>(&self, words: impl Iterator<Item = &'a str>) -> anyhow::Result<()> {
        let mut command = Command::new("ip");
        let shown = format!("{:?}", command.args(words));
        let status = self.spawn(command).context("cannot run `ip`, of iproute2")?.wait()?;
        ensure!(status.success(), "{shown} failed");
        Ok(())
    }

    pub fn address(&self, host: u8) -> Ipv4Addr {
        Ipv4Addr::new(10, self.number, 0, host + 1)
    }

    pub fn spawn(&self, command: Command) -> std::io::Result<Process> {
        self.spawner.spawn(command)
    }

    /// From now on, puts each packet that leaves on the line to its site. `lines` are by site.
    pub fn relay(self: Arc<Self>, lines: Vec<(Line, Arc<Self>)>) {
        let mut lines = Vec::from_iter(lines.into_iter().map(|(line, far)| (line, far.inbox())));
        std::thread::spawn(move || {
            let mut buffer = vec![0; u16::MAX.into()];
            while let Ok(length) = self.device.recv(&mut buffer) {
                let packet = &buffer[..length];
                if let Some((line, inbox)) = destination(packet).and_then(|to| lines.get_mut(to))
                    && let Some(due) = line.arrival(Instant::now(), length)
                {
                    let _ = inbox.try_send((due, packet.into()));
                }
            }
        });
    }

    /// Takes packets in the order in which they are due, and lets each in at its time.
    fn inbox(self: Arc<Self>) -> mpsc::SyncSender<(Instant, Box<[u8]>)> {
        let (inbox, packets) = mpsc::sync_channel::<(Instant, Box<[u8]>)>(PACKETS_MAX);
        std::thread::spawn(move || {
            for (due, packet) in packets {
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                let _ = self.device.send(&packet);
            }
        });
        inbox
    }
}

/// The site that an IPv4 packet is for.
fn destination(packet: &[u8]) -> Option<usize> {
    let is_ipv4 = packet.first()? >> 4 == 4;
    let [10, site, ..] = *packet.get(16..20)? else { return None };
    is_ipv4.then_some(site.into())
}
