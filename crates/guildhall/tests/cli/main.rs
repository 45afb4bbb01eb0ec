//! The built program, run as a user would run it, against real server processes.

mod backups;
mod balancer;
mod dead_connections;
mod demo;
mod exit_codes;
mod fixture;
mod governance;
mod homes;
mod late_names;
mod light_tails;
mod members;
mod moves;
mod offline;
mod old_files;
mod open_files;
mod operating;
mod operator_port;
mod outages;
mod profiles;
mod released;
mod resuming;
mod route_times;
mod serving;
mod shown;
mod slips;
mod unanswered;
