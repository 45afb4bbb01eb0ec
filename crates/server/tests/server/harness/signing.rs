//! What a dishonest server can say with a tenure's key.

use futures::{StreamExt, stream};
use guildhall_host::Response;
use guildhall_protocol::{Frame, Head, Refusal, SecretKey, Statement, Tagged, Verdict};

use super::{Called, Scene, Site};

impl Scene {
    /// The key that `site` made for a tenure of the owner's chain.
    pub fn tenure_key(&self, site: &Site, number: u32) -> SecretKey {
        let public = self.owner.chain().unwrap().tenure(number).unwrap().key;
        site.secrets().into_iter().find(|key| key.public() == public).unwrap()
    }
}

/// Answers an ask with a statement of the first tenure, whose key is `key`.
pub fn answering(
    key: &SecretKey,
    called: &Called,
    heads: Vec<Head>,
    verdicts: Vec<Verdict>,
) -> Response {
    let ask = called.request().unwrap().ask().unwrap().value.clone();
    let (group, time, request) = (ask.group, ask.expires - 120, Some(ask.digest()));
    let statement = key.sign(Statement {
        group,
        tenure: 0,
        time,
        request,
        heads,
        verdicts,
        extensions: <_>::default(),
    });
    stream::iter([Frame::Verdicts(statement).to_bytes()]).boxed()
}

pub fn refusing(key: &SecretKey, called: &Called, refusal: Refusal) -> Response {
    answering(key, called, Vec::new(), vec![Verdict::Refused(refusal)])
}
