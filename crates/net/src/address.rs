//! Which addresses a stranger's hint may lead to.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use guildhall_host::NetError;

/// Those of a name's addresses that may be called. The caller connects to exactly these, so a name
/// cannot pass the check with one address and then be dialled at another.
pub(crate) fn allowed(
    mut found: Vec<SocketAddr>,
    allow_private: bool,
    allow_loopback: bool,
) -> Result<Vec<SocketAddr>, NetError> {
    if found.is_empty() {
        return Err(NetError::Unreachable("the name has no address".into()));
    }
    found.retain(|candidate| {
        allow_private || is_public(candidate.ip()) || allow_loopback && candidate.ip().is_loopback()
    });
    if found.is_empty() { Err(NetError::Forbidden) } else { Ok(found) }
}

fn is_public(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => is_public_v4(address),
        IpAddr::V6(address) => is_public_v6(address),
    }
}

fn is_public_v4(address: Ipv4Addr) -> bool {
    let special = matches!(
        address.octets(),
        [0, ..] // this network
            | [100, 64..=127, ..] // carrier-grade NAT
            | [192, 0, 0, _] // protocol assignments
            | [198, 18..=19, ..] // benchmarking
            | [224..=255, ..] // multicast, reserved and broadcast
    );
    !(special || address.is_loopback() || address.is_private() || address.is_link_local())
}

fn is_public_v6(address: Ipv6Addr) -> bool {
    let embedded = |high: u16, low: u16| Ipv4Addr::from(u32::from(high) << 16 | u32::from(low));
    match address.segments() {
        // Mapped, NAT64 and 6to4 addresses lead to the IPv4 address inside them.
        [0, 0, 0, 0, 0, 0xffff, high, low]
        | [0x64, 0xff9b, 0, 0, 0, 0, high, low]
        | [0x2002, high, low, ..] => is_public_v4(embedded(high, low)),
        // Teredo hides its IPv4 address.
        [0x2001, 0, ..] => false,
        [first, ..] => (0x2000..0x4000).contains(&first),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allowing_loopback_opens_no_other_private_address() {
        let allowed =
            |address: &str| allowed(vec![address.parse().unwrap()], false, true).map(drop);
        assert_eq!(allowed("127.0.0.1:1"), Ok(()));
        assert_eq!(allowed("10.0.0.1:1"), Err(NetError::Forbidden));
    }

    #[test]
    fn only_globally_routed_addresses_are_public() {
        let private = "0.0.0.0 0.1.2.3 10.0.0.1 100.64.0.0 100.127.255.255 127.0.0.1 127.9.9.9 \
            169.254.0.7 172.16.0.1 172.31.255.255 192.0.0.8 192.168.1.1 198.19.0.1 224.0.0.1 \
            255.255.255.255 :: ::1 ::10.0.0.1 ::ffff:127.0.0.1 ::ffff:192.168.0.1 64:ff9b::a00:1 \
            2001::1 2002:7f00:1:: fc00::1 fd12::1 fe80::1 fec0::1 ff02::1";
        let public = "203.0.113.1 100.63.255.255 100.128.0.0 172.32.0.1 ::ffff:203.0.113.1 \
            64:ff9b::cb00:7101 2002:cb00:7101:: 2001:db8::1";
        for (list, expected) in [(private, false), (public, true)] {
            for address in list.split_whitespace() {
                assert_eq!(is_public(address.parse().unwrap()), expected, "{address}");
            }
        }
    }
}
