use std::fs::File;
use std::io;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};

use anyhow::{Context, Result};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// The parent-death signal follows the spawning thread, so one that never exits spawns all children.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply) in receiver {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

/// Adds the arguments and the environment of `source` to `target`.
pub(crate) fn copy_command(source: &Command, mut target: Command) -> Command {
    target.args(source.get_args());
    for (name, value) in source.get_envs() {
        match value {
            Some(value) => target.env(name, value),
            None => target.env_remove(name),
        };
    }
    target
}

/// A process that is killed when this value is dropped or the parent process dies.
pub struct ChildProcess(Child);

impl ChildProcess {
    /// Runs the program of `command` with its arguments and environment, and appends the output to
    /// `log_path`. `cpu_list` is in `taskset` syntax, such as `0-3,8`.
    pub fn spawn(command: &Command, log_path: &Path, cpu_list: Option<&str>) -> Result<Self> {
        let mut wrapper = Command::new("setpriv");
        // With SIGXFSZ ignored, a file size limit makes writes fail as a full disk does.
        wrapper.args(["--pdeathsig", "KILL", "env", "--ignore-signal=XFSZ"]);
        if let Some(cpu_list) = cpu_list {
            wrapper.args(["taskset", "--cpu-list", cpu_list]);
        }
        wrapper.arg(command.get_program());
        let mut wrapper = copy_command(command, wrapper);
        let log = File::options().create(true).append(true).open(log_path)?;
        wrapper.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);

        let (sender, receiver) = mpsc::channel();
        SPAWNER.send((wrapper, sender)).ok().context("the spawner thread has exited")?;
        Ok(Self(receiver.recv()?.context("cannot run setpriv, from util-linux")?))
    }

    pub fn get_pid(&self) -> u32 {
        self.0.id()
    }

    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().expect("the process is a child of this one")
    }

    /// Does nothing after the process has exited, because its id may have been reused. Returns from
    /// `Signal::STOP` only when all threads have stopped, since until then they still serve requests.
    pub(crate) fn send_signal(&mut self, signal: Signal) {
        if self.get_exit_status().is_none() {
            let pid = Pid::from_child(&self.0);
            kill_process(pid, signal).expect("an unreaped child exists");
            if signal == Signal::STOP {
                let options =
                    WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                retry_on_intr(|| waitid(WaitId::Pid(pid), options))
                    .expect("an unreaped child exists");
            }
        }
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.send_signal(Signal::KILL);
        let _ = self.0.wait();
    }
}
