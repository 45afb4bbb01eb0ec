//! Fills `corpus/` from the vectors.

use guildhall_fuzz::servers::with_peers;
use guildhall_fuzz::{bytes, items, vectors};
use guildhall_protocol::{InviteLink, WIRE_VERSION, encode};

fn write(target: &str, inputs: impl Iterator<Item = Vec<u8>>) {
    let directory = format!("{}/corpus/{target}", env!("CARGO_MANIFEST_DIR"));
    std::fs::create_dir_all(&directory).unwrap();
    for (index, input) in inputs.enumerate() {
        std::fs::write(format!("{directory}/seed-{index}"), input).unwrap();
    }
}

fn main() {
    let [answers, encodings, evidence, histories, links] =
        ["answers", "encodings", "evidence", "histories", "links"].map(vectors);
    let last_frames = (0u16..).zip(items(&answers["cases"])).map(|(index, case)| {
        [index.to_le_bytes().to_vec(), bytes(items(&case["frames"]).last().unwrap())].concat()
    });
    write("answer", last_frames);
    let requests = items(&encodings["valid"]).iter().filter(|vector| vector["type"] == "Request");
    write("request", requests.map(|vector| [vec![WIRE_VERSION], bytes(&vector["hex"])].concat()));
    write("evidence", items(&evidence["evidence"]).iter().map(|vector| bytes(&vector["hex"])));
    write("history", items(&histories["streams"]).iter().map(|stream| bytes(&stream["slots"])));
    write("peer_request", with_peers(async |peers| peers.requests().await).into_iter());
    write("peer_frame", with_peers(async |peers| peers.frames()).into_iter());
    let link: InviteLink = links["text"].as_str().unwrap().parse().unwrap();
    let pastes = items(&links["pastes"]).iter().map(|paste| paste["text"].as_str().unwrap().into());
    write("link", pastes.chain([encode(&link), link.hints[0].to_string().into()]));
}
