//! How many jobs may have started at one time. Each has a thread.

use std::fs::read_to_string;
use std::path::Path;

/// A thread that has run SQL holds 1.5 to 6 MB of the allocator's pages, which no pool counts.
const MAX_JOB_COUNT: usize = 1024;

pub fn read_job_limit() -> usize {
    compute_job_limit(|path| read_to_string(path).ok())
}

/// Leaves a quarter of the lowest `pids.max` of the process's cgroup and its ancestors to other threads.
fn compute_job_limit(read_file: impl Fn(&Path) -> Option<String>) -> usize {
    let cgroups = read_file("/proc/self/cgroup".as_ref()).unwrap_or_default();
    let cgroup = cgroups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let thread_limits = Path::new(cgroup).ancestors().filter_map(|cgroup| {
        let path = Path::new("/sys/fs/cgroup").join(cgroup).join("pids.max");
        read_file(&path)?.trim().parse::<usize>().ok()
    });
    thread_limits.map(|limit| limit - limit / 4).fold(MAX_JOB_COUNT, usize::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_limit_of_the_cgroup_and_its_ancestors_applies() {
        let read_file = |path: &Path| {
            Some(String::from(match path.to_str()? {
                "/proc/self/cgroup" => "0::/pods/pod/container\n",
                "/sys/fs/cgroup/pods/pod/container/pids.max" => "max\n",
                "/sys/fs/cgroup/pods/pod/pids.max" => "1000\n",
                "/sys/fs/cgroup/pids.max" => "512\n",
                _ => return None,
            }))
        };
        assert_eq!(compute_job_limit(read_file), 384);
        assert_eq!(compute_job_limit(|_| None), MAX_JOB_COUNT);
    }
}
