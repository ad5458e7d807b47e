#!/usr/bin/env python3
"""Runs the audit's reproduction scripts against a checkout's HEAD, and compares their exit codes with expected.tsv.

Run it as root. README.md in this directory lists the required packages. It exits with 0 only if every run has an
expected exit code.
"""

import argparse
import csv
import dataclasses
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

ADAPTATION_DIRECTORY = Path(__file__).resolve().parent
PREVIOUS_RELEASE = "baf784b5"
RELEASES = ("3741562", "17a5f10", PREVIOUS_RELEASE)
PROXY_PACKAGES = ("varnish", "libvarnishapi3", "libjemalloc2", "apache2-bin", "libapr1", "libaprutil1")
# The script's own directory precedes these in sys.path. Several directories have modules of the same name.
MODULE_PATTERNS = (
    *("reproductions/safety", "audit/baf784b5/*", "audit/reproductions/*", "audit/harness"),
    *("audit/format-8/jobs", "audit/format-8/imports"),
)
# The share of the cores that concurrent runs may reserve. The rest absorbs their peaks.
CPU_UTILIZATION = 0.7
MIN_TIMEOUT_SECONDS = 600
# The PID namespace ends every process of a run with it, and the mount namespace releases its mounts.
NAMESPACE_COMMAND = (
    *("unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c"),
    'ip link set lo up && mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns && "$@"; exit $?',
    "sh",
)


@dataclasses.dataclass
class Run:
    """One row of expected.tsv, whose columns README.md defines."""

    script: str
    arguments: str = ""
    expected: str = "0"
    seconds: float = 60
    cores: float = 0.2
    note: str = ""

    def get_name(self):
        return f"{self.script} {self.arguments}".strip()

    def __post_init__(self):
        self.seconds, self.cores = float(self.seconds), float(self.cores)


@dataclasses.dataclass
class Result:
    run: Run
    exit_code: int
    seconds: float
    cpu_seconds: float
    log_path: Path

    def is_expected(self):
        return str(self.exit_code) in self.run.expected.split(",")


def run_shell(command, directory):
    subprocess.run(["bash", "-euo", "pipefail", "-c", command], cwd=directory, check=True)


def recreate_directory(path):
    if path.exists():
        shutil.rmtree(path)
    path.mkdir(parents=True)
    return path


def prepare_scripts(audit_source, work_directory):
    """Copies the audit to work_directory/shared, and applies the journal's patches."""
    target = recreate_directory(work_directory / "shared")
    for name in "audit", "reproductions":
        shutil.copytree(audit_source / name, target / name)
    additions = sorted(ADAPTATION_DIRECTORY.parent.glob("independent-check-*.patch"))
    for patch in additions + sorted(ADAPTATION_DIRECTORY.glob("*.patch")):
        subprocess.run(["patch", "-p1", "--force", "--silent", "--input", patch], cwd=target, check=True)


def prepare_programs(checkout, work_directory):
    """Builds the checkout's HEAD and the earlier releases. The scripts run in work_directory/checkout."""
    source = shlex.quote(str(checkout))
    build = "CGO_ENABLED=0 go build -o bin/shiftkv ./cmd/shiftkv"
    build_javascript = "(cd sdk/js && npm ci --silent && npm run --silent build)"
    clone = recreate_directory(work_directory / "checkout")
    run_shell(f"git clone --quiet --shared {source} . && {build} && {build_javascript}", clone)
    run_shell("git log -1 --format='Testing %h %s'", clone)
    run_shell("go build -o ../../../../auditproxy .", work_directory / "shared/audit/harness/proxy")
    for release in RELEASES:
        if not (work_directory / f"shiftkv-{release}").exists():
            directory = recreate_directory(work_directory / "releases" / release)
            run_shell(f"git -C {source} archive {release} | tar -x && {build}", directory)
            if release == PREVIOUS_RELEASE:
                run_shell(build_javascript, directory)
            shutil.copy(directory / "bin/shiftkv", work_directory / f"shiftkv-{release}")
    run_shell("go build -o bin/moveload ../shared/audit/format-8/successors/move_load.go", clone)
    watch_directory = recreate_directory(work_directory / "build-watches")
    (watch_directory / "old").symlink_to(work_directory / "releases" / PREVIOUS_RELEASE)
    for age, tree in ("new", clone), ("old", watch_directory / "old"):
        (watch_directory / f"js-{age}").symlink_to(tree / "sdk/js/dist")
        for name, path in ("follower", "watches/watch_follower.go"), ("go", "feeds-watches/history_driver.go"):
            output_path = watch_directory / f"{name}-{age}"
            source_path = work_directory / "shared/audit/format-8" / path
            run_shell(shlex.join(["go", "build", "-o", str(output_path), str(source_path)]), tree)
    # Installing these packages would also start their servers.
    if not (work_directory / "proxies/usr").exists():
        command = f"apt-get -qq download {' '.join(PROXY_PACKAGES)}; for path in *.deb; do dpkg-deb -x $path .; done"
        run_shell(command, recreate_directory(work_directory / "proxies"))


def load_runs(script_root):
    """Returns the rows of expected.tsv, and a default row for each other file with a shebang outside the harness."""
    with open(ADAPTATION_DIRECTORY / "expected.tsv", newline="") as file:
        runs = [Run(**row) for row in csv.DictReader(file, delimiter="\t", quoting=csv.QUOTE_NONE, restval="")]
    listed_scripts = {run.script for run in runs}
    for path in sorted([*script_root.glob("audit/**/*.py"), *script_root.glob("reproductions/**/*.py")]):
        script = str(path.relative_to(script_root))
        if script not in listed_scripts and path.parent.name != "harness" and path.read_bytes().startswith(b"#!"):
            runs.append(Run(script))
    return [run for run in runs if run.expected != "skip"]


def build_environment(work_directory):
    module_directories = [
        path for pattern in MODULE_PATTERNS for path in sorted((work_directory / "shared").glob(pattern))
    ]
    module_directories.append(work_directory / "checkout/sdk/python/src")
    variables = {
        "SHIFTKV": work_directory / "checkout/bin/shiftkv",
        "SHIFTKV_PREVIOUS": work_directory / f"shiftkv-{PREVIOUS_RELEASE}",
        "SHIFTKV_PREVIOUS_BINARY": work_directory / "shiftkv-3741562",
        "OLD_TREE": work_directory / "releases" / PREVIOUS_RELEASE,
        "CHECKOUT": work_directory / "checkout",
        "JS_CLIENT": work_directory / "checkout/sdk/js/dist/index.js",
        "PLAYBOOK_DIRECTORY": work_directory / "checkout/deploy/ansible",
        "AUDIT_PROXY": work_directory / "auditproxy",
        "DRIVERS": work_directory / "build-watches",
        "PROXY_ROOT": work_directory / "proxies",
        "PYTHONPATH": ":".join(map(str, module_directories)),
        "PYTHONDONTWRITEBYTECODE": 1,
        "PYTHONUNBUFFERED": 1,
    }
    return os.environ | {name: str(value) for name, value in variables.items()}


def execute_run(run, options, log_directory):
    environment = build_environment(options.work_directory)
    script_path = options.work_directory / "shared" / run.script
    arguments = shlex.split(re.sub(r"\$(\w+)", lambda match: environment[match[1]], run.arguments))
    while arguments and re.match(r"[A-Z_]+=", arguments[0]):
        name, value = arguments.pop(0).split("=", 1)
        environment[name] = value
    # The scripts of one directory take the program either from SHIFTKV or as their first argument.
    if not any('environ["SHIFTKV"]' in path.read_text() for path in script_path.parent.glob("*.py")):
        arguments.insert(0, environment["SHIFTKV"])
    if options.control:
        arguments.append("--control")
    timeout_seconds = max(MIN_TIMEOUT_SECONDS, 1.5 * run.seconds)
    command = ["timeout", "--kill-after=10", str(timeout_seconds), sys.executable, script_path, *arguments]
    log_path = log_directory / (re.sub(r"[^\w.=-]+", "_", run.get_name().replace("/", ".")) + ".log")
    started_at = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="audit-") as data_directory, open(log_path, "w") as log:
        os.chmod(data_directory, 0o755)
        # Some scripts run ../shiftkv-RELEASE from a cluster's directory.
        Path(data_directory, f"shiftkv-{PREVIOUS_RELEASE}").symlink_to(environment["SHIFTKV_PREVIOUS"])
        process = subprocess.Popen(
            [*NAMESPACE_COMMAND, *command],
            cwd=options.work_directory / "checkout",
            env=environment | {"TMPDIR": data_directory},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
        _, wait_status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(wait_status)
        return Result(run, process.returncode, time.monotonic() - started_at, usage.ru_utime + usage.ru_stime, log_path)


def execute_runs(runs, options, job_count, log_directory):
    """Executes the longest runs first, within job_count and the CPU budget, and writes log_directory/results.tsv."""
    pending, running, results = sorted(runs, key=lambda run: -run.seconds), {}, []
    core_budget = CPU_UTILIZATION * len(os.sched_getaffinity(0))
    with open(recreate_directory(log_directory) / "results.tsv", "w") as table, ThreadPoolExecutor(job_count) as pool:
        print("script\targuments\texit_code\tseconds\tcpu_seconds\texpected", file=table)
        while pending or running:
            free_cores = core_budget - sum(run.cores for run in running.values())
            # A run that reserves more than the budget starts once the others use almost nothing.
            run = next((run for run in pending if min(run.cores, 0.95 * core_budget) <= free_cores), None)
            can_start = run is not None and len(running) < job_count
            if can_start:
                pending.remove(run)
                running[pool.submit(execute_run, run, options, log_directory)] = run
            # The delay between starts spreads the CPU peaks of the clusters' creation.
            for future in wait(running, 4 / core_budget if can_start else None, FIRST_COMPLETED).done:
                run, result = running.pop(future), future.result()
                results.append(result)
                durations = f"{result.seconds:.0f}", f"{result.cpu_seconds:.0f}"
                row = run.script, run.arguments, result.exit_code, *durations, run.expected
                print(*row, sep="\t", file=table, flush=True)
                if not result.is_expected():
                    print(f"exit code {result.exit_code}, expected {run.expected}: {result.log_path}", flush=True)
    return results


def parse_cores(text):
    ranges = [[int(bound) for bound in item.split("-")] for item in text.split(",")]
    return {core for bounds in ranges for core in range(bounds[0], bounds[-1] + 1)}


def parse_path(text):
    return Path(text).resolve()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=parse_path, help="a Git checkout, whose HEAD is tested")
    parser.add_argument("--audit", type=parse_path, help="the unpatched parent of audit/ and reproductions/")
    parser.add_argument("--work-directory", type=parse_path, required=True, help="for builds, scripts and logs")
    parser.add_argument("--cores", type=parse_cores, default=os.sched_getaffinity(0), help="such as 0-7,12")
    parser.add_argument("--jobs", type=int, default=24, help="the maximum number of concurrent runs")
    parser.add_argument("--repeat-jobs", type=int, default=0, help="repeats unexpected results with this parallelism")
    parser.add_argument("--filter", default="", help="a regular expression for the script's path and arguments")
    parser.add_argument("--control", action="store_true", help="adds --control, and expects exit code 0")
    parser.add_argument("--name", default="run", help="the subdirectory of WORK_DIRECTORY/logs")
    parser.add_argument("--reuse", action="store_true", help="keeps the scripts and builds in the work directory")
    options = parser.parse_args()
    if not options.reuse and (options.audit is None or options.audit.is_relative_to(options.work_directory)):
        parser.error("without --reuse, --audit must name a directory outside --work-directory")
    if options.checkout.is_relative_to(options.work_directory):
        parser.error("the checkout must be outside --work-directory")
    return options


def main():
    options = parse_options()
    os.sched_setaffinity(0, options.cores)
    if not options.reuse:
        prepare_scripts(options.audit, options.work_directory)
        prepare_programs(options.checkout, options.work_directory)
    runs = [run for run in load_runs(options.work_directory / "shared") if re.search(options.filter, run.get_name())]
    if options.control:
        runs = [dataclasses.replace(run, expected="0") for run in runs]
    if not runs:
        sys.exit(f"no script matches --filter {options.filter!r}")
    log_directory = options.work_directory / "logs" / options.name
    results = execute_runs(runs, options, options.jobs, log_directory)
    unexpected_runs = [result.run for result in results if not result.is_expected()]
    print(f"{len(unexpected_runs)} of {len(runs)} runs have an unexpected exit code: {log_directory}/results.tsv")
    # A repetition distinguishes a race or an overloaded machine from a deterministic failure. It is no pass.
    if unexpected_runs and options.repeat_jobs:
        results = execute_runs(unexpected_runs, options, options.repeat_jobs, log_directory / "repeated")
        failure_count = sum(not result.is_expected() for result in results)
        print(f"{failure_count} of them have one again: {log_directory}/repeated/results.tsv")
    sys.exit(1 if unexpected_runs else 0)


if __name__ == "__main__":
    main()
