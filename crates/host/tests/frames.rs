//! Frames do not depend on how a reply is cut into chunks.

use bytes::Bytes;
use futures::executor::block_on;
use futures::{FutureExt, StreamExt, stream};
use guildhall_host::{Frames, NetError};
use proptest::collection::vec;
use proptest::prelude::*;

const FRAME_BYTES_MAX: usize = 40;

fn encode(frames: &[Vec<u8>]) -> Vec<u8> {
    let prefixed = |frame: &Vec<u8>| [&(frame.len() as u32).to_le_bytes()[..], frame].concat();
    frames.iter().flat_map(prefixed).collect()
}

fn cut(bytes: Vec<u8>, sizes: &[usize]) -> Vec<Bytes> {
    let mut rest = Bytes::from(bytes);
    let mut chunks: Vec<_> =
        sizes.iter().map(|size| rest.split_to(rest.len().min(*size))).collect();
    chunks.push(rest);
    chunks
}

fn read_all(chunks: Vec<Bytes>) -> (Vec<Vec<u8>>, Result<(), NetError>) {
    let mut frames = Frames::new(stream::iter(chunks).map(Ok).boxed(), FRAME_BYTES_MAX);
    let mut read = Vec::new();
    loop {
        match block_on(frames.next()) {
            Ok(Some(frame)) => read.push(frame.to_vec()),
            end => return (read, end.map(drop)),
        }
    }
}

fn frames() -> impl Strategy<Value = Vec<Vec<u8>>> {
    vec(vec(any::<u8>(), 0..=FRAME_BYTES_MAX), 0..12)
}

fn chunk_sizes() -> impl Strategy<Value = Vec<usize>> {
    vec(prop_oneof![0..4usize, 0..100usize], 0..60)
}

proptest! {
    #[test]
    fn any_chunking_gives_the_same_frames(frames in frames(), sizes in chunk_sizes()) {
        prop_assert_eq!(read_all(cut(encode(&frames), &sizes)), (frames, Ok(())));
    }

    #[test]
    fn a_cut_off_frame_is_an_error(frames in frames(), sizes in chunk_sizes(), kept in 1..14usize) {
        let bytes = [&encode(&frames)[..], &encode(&[vec![9; 10]])[..kept]].concat();
        let (read, end) = read_all(cut(bytes, &sizes));
        prop_assert_eq!(read, frames);
        prop_assert!(matches!(end, Err(NetError::Broken(_))));
    }

    #[test]
    fn a_long_frame_is_refused_by_its_prefix(
        frames in frames(),
        sizes in chunk_sizes(),
        length in prop_oneof![Just(FRAME_BYTES_MAX as u32 + 1), 100..=u32::MAX],
    ) {
        let bytes = [&encode(&frames)[..], &length.to_le_bytes()].concat();
        let refused = Err(NetError::Oversized(length as usize));
        prop_assert_eq!(read_all(cut(bytes, &sizes)), (frames, refused));
    }

    #[test]
    fn a_cancelled_read_loses_nothing(frames in frames(), sizes in chunk_sizes()) {
        let (sender, reply) = futures::channel::mpsc::unbounded();
        let mut reader = Frames::new(reply.boxed(), FRAME_BYTES_MAX);
        let mut read = Vec::new();
        for chunk in cut(encode(&frames), &sizes) {
            sender.unbounded_send(Ok(chunk)).unwrap();
            while let Some(frame) = reader.next_prefixed().now_or_never() {
                read.push(frame.unwrap().unwrap().to_vec());
            }
        }
        prop_assert_eq!(read, frames.chunks(1).map(encode).collect::<Vec<_>>());
    }
}
