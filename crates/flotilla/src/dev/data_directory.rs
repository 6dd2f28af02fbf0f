//! The directory in which `flotilla dev` keeps the store, the caches, the logs and the token.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};

/// The children of a killed `flotilla dev` keep their files and ports until their disk writes end.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

pub struct DataDirectory {
    path: PathBuf,
    /// Its lock keeps a second `flotilla dev` out.
    token_file: File,
}

impl DataDirectory {
    pub fn open(path: &Path) -> Result<Self> {
        fs::create_dir_all(path.join("logs"))?;
        let token_file = open_private_file(&path.join("admin-token"))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match token_file.try_lock() {
                Ok(()) => return Ok(Self { path: path.to_owned(), token_file }),
                Err(TryLockError::Error(error)) => return Err(error.into()),
                Err(_) if Instant::now() > deadline => bail!("another `flotilla dev` is using it"),
                Err(_) => std::thread::sleep(Duration::from_millis(20)),
            }
        }
    }

    /// Returns a descriptor that keeps the directory locked for as long as a child process has it.
    pub fn share_lock(&self) -> io::Result<File> {
        self.token_file.try_clone()
    }

    /// Returns the token of earlier runs, or generates and stores one.
    pub fn load_token(&mut self) -> Result<String> {
        load_secret(&mut self.token_file)
    }

    /// This secret decrypts that of the cluster, so a later run can have another admin token.
    pub fn load_peer_secret(&self) -> Result<String> {
        load_secret(&mut open_private_file(&self.path.join("peer-secret"))?)
    }

    pub fn get_store_path(&self, store_name: &str) -> PathBuf {
        self.path.join(store_name)
    }

    pub fn get_cache_path(&self, node_name: &str) -> PathBuf {
        self.path.join("cache").join(node_name)
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.path.join("logs")
    }
}

fn open_private_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn load_secret(file: &mut File) -> Result<String> {
    let mut secret = String::new();
    file.read_to_string(&mut secret)?;
    if secret.is_empty() {
        secret = format!("{:032x}", rand::random::<u128>());
        writeln!(file, "{secret}")?;
        file.sync_all()?;
    }
    Ok(secret.trim().to_owned())
}
