//! The `[quotas]` table.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::str::FromStr;

use guildhall_host::AddressQuotas;
use guildhall_server::MemberQuotas;
use ipnet::IpNet;
use serde::Deserialize;

use super::Text;

/// `template.toml` describes each key.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quotas {
    member_mib_per_hour: Option<NonZeroU32>,
    member_circles: Option<NonZeroU32>,
    address_registrations_per_hour: Option<NonZeroU32>,
    address_connections: Option<NonZeroU32>,
    proxies: Option<Vec<Text<Network>>>,
}

/// A network, or a single address.
#[derive(Clone, Debug, PartialEq)]
struct Network(IpNet);

impl FromStr for Network {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        network.map(Self).or(Err("expected an IP address, or a network such as 10.0.0.0/8"))
    }
}

impl Quotas {
    /// What one address may use.
    pub fn of_addresses(&self) -> AddressQuotas {
        let AddressQuotas { connections, registrations, proxies } = AddressQuotas::default();
        AddressQuotas {
            connections: self.address_connections.map_or(connections, u32::from),
            registrations: self.address_registrations_per_hour.map_or(registrations, u32::from),
            proxies: self
                .proxies
                .as_ref()
                .map_or(proxies, |all| all.iter().map(|it| it.0.0).collect()),
        }
    }

    /// What one member may use in one group.
    pub fn of_members(&self) -> MemberQuotas {
        let bytes = self.member_mib_per_hour.map(|mib| u64::from(mib.get()) << 20);
        MemberQuotas {
            bytes: bytes.unwrap_or(MemberQuotas::default().bytes),
            circles: self.member_circles.map(|circles| circles.get().into()),
            ..MemberQuotas::default()
        }
    }
}
