//! The keys and the group that unit tests share.

use std::sync::Arc;

use guildhall_protocol::{Chain, Charter, Genesis, RECORD_VERSION, SecretKey};

pub const OWNER: u8 = 1;
pub const GUEST: u8 = 2;
pub const STRANGER: u8 = 3;
pub const INVITE: u8 = 4;
pub const TENURE: u8 = 8;
pub const SERVER: u8 = 9;

pub fn key(who: u8) -> SecretKey {
    SecretKey::from_seed([who; 32])
}

pub fn chain() -> Arc<Chain> {
    let (owner, server) = (key(OWNER).public(), key(SERVER).public());
    let charter =
        key(OWNER).sign(Charter { version: RECORD_VERSION, owner, server, salt: [0; 16] });
    Arc::new(Chain::found(Genesis::sign(charter, key(TENURE).public(), &key(SERVER))).unwrap())
}
