//! The quotas of an address: its connections, and its registrations. Each process counts its own.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use guildhall_flow::Tallies;
use ipnet::IpNet;
use parking_lot::Mutex;

/// A household gets so many bits of IPv6, and can call from any address under them.
const IPV6_PREFIX_BITS: u32 = 56;
/// Loopback and the private networks. No stranger calls from there, but a balancer or a proxy does.
const PRIVATE: [&str; 7] = [
    "127.0.0.0/8",
    "10.0.0.0/8",
    "100.64.0.0/10",
    "172.16.0.0/12",
    "192.168.0.0/16",
    "::1/128",
    "fc00::/7",
];

/// What one address may use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddressQuotas {
    /// Open at once.
    pub connections: u32,
    /// At once, and again in each hour.
    pub registrations: u32,
    /// Callers from these stand for many, and are not counted.
    pub proxies: Vec<IpNet>,
}

impl Default for AddressQuotas {
    fn default() -> Self {
        let proxies = PRIVATE.iter().map(|it| it.parse().expect("it is a network")).collect();
        Self { connections: 1024, registrations: 60, proxies }
    }
}

/// What each address has used. Clones share it.
#[derive(Clone, Debug)]
pub struct Origins(Arc<Mutex<Books>>);

#[derive(Debug)]
struct Books {
    quotas: AddressQuotas,
    connections: HashMap<IpAddr, u32>,
    registrations: Tallies<IpAddr>,
}

/// An address that is counted, or a prefix of IPv6.
#[derive(Clone, Debug)]
pub struct Origin(Origins, IpAddr);

/// Counts a connection until it is dropped.
#[derive(Debug)]
pub struct Connected(Origin);

impl Default for Origins {
    fn default() -> Self {
        let (quotas, connections) = Default::default();
        Self(Arc::new(Books { quotas, connections, registrations: Tallies::new(1) }.into()))
    }
}

impl Origins {
    /// Connections that are open stay.
    pub fn set_quotas(&self, quotas: AddressQuotas) {
        self.0.lock().quotas = quotas;
    }

    /// `None` for a proxy.
    pub fn of(&self, address: IpAddr) -> Option<Origin> {
        let address = untranslated(address.to_canonical());
        let counted = match address {
            IpAddr::V4(_) => address,
            IpAddr::V6(it) => {
                Ipv6Addr::from_bits(it.to_bits() & !(u128::MAX >> IPV6_PREFIX_BITS)).into()
            }
        };
        let is_proxy = self.0.lock().quotas.proxies.iter().any(|it| it.contains(&address));
        (!is_proxy).then(|| Origin(self.clone(), counted))
    }
}

/// A translator puts all of IPv4 under `64:ff9b::/96` (RFC 6052).
fn untranslated(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(it) if it.segments().starts_with(&[0x64, 0xff9b, 0, 0, 0, 0]) => {
            Ipv4Addr::from_bits(it.to_bits() as u32).into()
        }
        _ => address,
    }
}

impl Origin {
    /// The address, or the prefix.
    pub fn address(&self) -> IpAddr {
        self.1
    }

    /// Counts a connection, or fails with the quota.
    pub fn connect(&self) -> Result<Connected, u32> {
        let Books { quotas, connections, .. } = &mut *self.0.0.lock();
        if connections.get(&self.1) >= Some(&quotas.connections) {
            return Err(quotas.connections);
        }
        *connections.entry(self.1).or_default() += 1;
        Ok(Connected(self.clone()))
    }

    /// Counts a registration at the second `now`, or fails with the seconds until one is taken.
    pub fn register(&self, now: u32) -> Result<(), u32> {
        let Books { quotas, registrations, .. } = &mut *self.0.0.lock();
        let wait_s =
            registrations.wait_s(&self.1, quotas.registrations.saturating_sub(1).into(), now);
        wait_s.map_or(Ok(()), Err).map(|()| registrations.add(self.1, 1, now))
    }

    /// Takes back a registration that must be sent again.
    pub fn refund_registration(&self) {
        self.0.0.lock().registrations.refund(&self.1, 1);
    }
}

impl Drop for Connected {
    fn drop(&mut self) {
        let (Origin(_, address), connections) = (&self.0, &mut self.0.0.0.lock().connections);
        if let Some(count @ 2..) = connections.remove(address) {
            connections.insert(*address, count - 1);
        }
    }
}

#[test]
fn a_household_counts_as_one_and_a_proxy_not_at_all() {
    let origins = Origins::default();
    origins.set_quotas(AddressQuotas { connections: 1, ..AddressQuotas::default() });
    let of = |address: &str| origins.of(address.parse().unwrap());
    let are_one = |first, second| {
        let _first = of(first).unwrap().connect().unwrap();
        of(second).unwrap().connect().is_err()
    };
    assert!(
        are_one("2001:db8:0:1::1", "2001:db8:0:ff::2")
            && are_one("203.0.113.1", "::ffff:203.0.113.1")
    );
    assert!(
        !are_one("2001:db8::1", "2001:db8:0:100::1")
            && !are_one("::ffff:203.0.113.1", "::ffff:203.0.113.2")
    );
    assert!(are_one("203.0.113.1", "64:ff9b::203.0.113.1"));
    assert!(!are_one("64:ff9b::203.0.113.1", "64:ff9b::203.0.113.2"));
    assert!(["::ffff:127.0.0.1", "::1", "10.1.2.3", "fd00::1"].iter().all(|it| of(it).is_none()));
}
