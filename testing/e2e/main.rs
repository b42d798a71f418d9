//! The whole system: real processes, sockets and disks. Every test has a cluster of its own.

#![allow(clippy::unwrap_used)]

mod arrays;
mod backends;
mod bad_folders;
mod bad_input;
mod bench;
mod c_program;
mod chaos;
mod checkpoints;
mod clients;
mod cluster;
mod commands;
mod copies;
mod damage;
mod descriptors;
mod etcd;
mod file_system;
mod folder;
mod folder_access;
mod full_disk;
mod gathering;
mod hung_disks;
mod hung_folder;
mod image;
mod in_job;
mod interfaces;
mod joining;
mod launcher;
mod metadata;
mod mount;
mod mount_faults;
mod old_files;
mod operating;
mod patterns;
mod quorum;
mod reconnecting;
mod rig;
mod rollback;
mod shared_windows;
mod stalled_jobs;
mod strangers;
mod watching;
