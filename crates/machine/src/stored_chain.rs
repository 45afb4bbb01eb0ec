//! Chains in logs and checkpoints, which were verified on the way in.

use std::sync::Arc;

use guildhall_protocol::{Chain, GroupId, Record};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

pub fn serialize<S: Serializer>(chain: &Arc<Chain>, serializer: S) -> Result<S::Ok, S::Error> {
    chain.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<Chain>, D::Error> {
    let (group, records) = <(GroupId, Vec<Record>)>::deserialize(deserializer)?;
    Chain::restore(group, &records).map(Arc::new).map_err(Error::custom)
}
