//! The transport on real loopback sockets.

mod calls;
mod failures;
mod fixture;
mod limits;
mod pools;
mod threads;
mod web;
