//! The settings that unit tests share.

#![cfg_attr(not(test), allow(dead_code))]

pub use guildhall_machine::fixture::*;

use crate::{Allow, Config};

pub fn config() -> Config {
    Config {
        key: key(SERVER),
        name: "target".into(),
        addresses: vec!["target:0".into()],
        web: None,
        replica: 0,
        replicas: vec!["target:0".into()],
        directory: "/data".into(),
        sealed_directory: None,
        placement: <_>::default(),
        logs: 1,
        registrations: Allow::Nobody,
        groups: Allow::Nobody,
        handoffs: Allow::Anyone,
        quotas: Default::default(),
        witness: None,
        command_set: Config::COMMAND_SET,
    }
}
