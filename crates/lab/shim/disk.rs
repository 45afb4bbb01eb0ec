//! Preloaded into replicas whose disks a scenario will slow or cut off.
//!
//! After each sync it appends the file's inode and the length that is now durable to `synced`,
//! in the directory named by `GUILDHALL_LAB_DISK`. While that directory holds a file `iops`,
//! syncs take turns at the rate written in it.

use std::ffi::{c_char, c_int, c_void, CStr};
use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

/// A sync writes the data, and then the file system's journal.
const OPERATIONS_PER_SYNC: f64 = 2.0;
const RTLD_NEXT: *mut c_void = -1_isize as *mut c_void;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> Option<extern "C" fn(c_int) -> c_int>;
}

static CONTROL: LazyLock<PathBuf> =
    LazyLock::new(|| std::env::var_os("GUILDHALL_LAB_DISK").expect("set by the lab").into());
static SYNCED: LazyLock<File> = LazyLock::new(|| {
    let mut options = OpenOptions::new();
    options.append(true).create(true).open(CONTROL.join("synced")).expect("made by the lab")
});
static QUEUE: Mutex<()> = Mutex::new(());

fn sync(name: &CStr, descriptor: c_int) -> c_int {
    // SAFETY: both callers name a C library function of this type.
    let real = unsafe { dlsym(RTLD_NEXT, name.as_ptr()) }.expect("the C library has it");
    // SAFETY: the caller keeps the descriptor open during the call, and it is not closed here.
    let file = ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) });
    let before = file.metadata();
    let iops = fs::read_to_string(CONTROL.join("iops")).ok().and_then(|text| text.parse().ok());
    if let Some::<f64>(iops) = iops {
        let _turn = QUEUE.lock();
        std::thread::sleep(Duration::from_secs_f64(OPERATIONS_PER_SYNC / iops));
    }
    let result = real(descriptor);
    if let (0, Ok(file)) = (result, before) {
        let line = format!("{} {}\n", file.ino(), file.len());
        (&*SYNCED).write_all(line.as_bytes()).expect("a lost line would lose synced data");
    }
    result
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync(c"fsync", descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync(c"fdatasync", descriptor)
}
