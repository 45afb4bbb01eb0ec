//! The pack store, tested through its public interface.

mod cost;
mod damage;
mod faults;
mod fixture;
mod model;
mod races;
mod real_files;
