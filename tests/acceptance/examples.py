"""Runs the sh and js blocks of the manual, each page against a new `flotilla dev`."""

import argparse
import contextlib
import os
import re
import signal
import sqlite3
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from client import LONG_TIMEOUT

REPOSITORY = Path(__file__).resolve().parents[2]
NODE_MODULES = REPOSITORY / "tests/clients/javascript/node_modules"

# The pages, and the commands that create what each one assumes to exist.
PAGES = {
    "README.md": "",
    "docs/api.md": "",
    "docs/backup.md": "flotilla db import shop shop.db",
    "docs/cli.md": "",
    "docs/migrations.md": """
        flotilla db create shop-1
        flotilla shell shop-1 "CREATE TABLE orders(item)"
        flotilla db import orders shop.db
        mkdir migrations
        echo 'CREATE TABLE users(name TEXT);' >migrations/0001_users.sql
        echo 'ALTER TABLE orders ADD COLUMN user_name TEXT;' >migrations/0002_orders.sql
    """,
    "docs/import-export.md": "",
    "docs/moving.md": "echo 'CREATE TABLE orders(item);' >shop.sql",
    "docs/operations.md": "",
    "docs/security.md": "flotilla db create shop",
    "docs/tenants.md": "",
    "docs/test-store.md": "",
}
# Lines that build, install or test, and blocks that need a bucket or other machines.
SKIPPED_LINE = re.compile(r"^(cargo |npm |pip |scripts/test).*\n", re.MULTILINE)
SKIPPED_BLOCK = re.compile(r"s3://BUCKET|flotilla-(teststore|load|faults|simulator) -")
EXPECTED_OUTPUT = re.compile(r"# (\[.*\])$", re.MULTILINE)
PRELUDE = 'curl() { command curl --silent --show-error --fail-with-body "$@"; }\n'


@contextlib.contextmanager
def start_server(command: list[str], directory: Path) -> Iterator[str]:
    """Yields the first address that the command prints."""
    environment = {key: value for key, value in os.environ.items() if "FLOTILLA" not in key}
    with subprocess.Popen(
        command, cwd=directory, env=environment, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            matches = (re.search(r"http://([\d.:]+)", line) for line in process.stdout or [])
            yield next(match[1] for match in matches if match)
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()


def extract_blocks(page: str) -> list[tuple[str, str]]:
    text = (REPOSITORY / page).read_text()
    blocks = re.findall(r"^ *```(sh|js)\n(.*?)^ *```$", text, re.MULTILINE | re.DOTALL)
    blocks = [(language, SKIPPED_LINE.sub("", source)) for language, source in blocks]
    return [block for block in blocks if block[1] and not SKIPPED_BLOCK.search(block[1])]


def build_script(page: str) -> str:
    """Joins the blocks, so that each has the variables of the earlier ones."""
    script = PRELUDE
    if page != "README.md":  # The other pages rely on the README's instruction to set the token.
        script += "export FLOTILLA_ADMIN_TOKEN=$(cat flotilla-data/admin-token)\n"
    script += f"{PAGES[page]}\n"
    for language, source in extract_blocks(page):
        script += f"node --input-type=module <<'END'\n{source}END\n" if language == "js" else source
    return script


def run_page(binary: Path, page: str, directory: Path) -> bool:
    (directory / "node_modules").symlink_to(NODE_MODULES)
    (directory / "flotilla").symlink_to(binary)
    with contextlib.closing(sqlite3.connect(directory / "shop.db")) as connection:
        connection.executescript("CREATE TABLE orders(item); INSERT INTO orders VALUES ('tea')")
    with (
        start_server([str(binary), "dev", "--port", "0"], directory) as node_address,
        start_server([str(binary), "test-store"], directory) as store_address,
    ):
        script = build_script(page)
        script = script.replace("127.0.0.1:8080", node_address)
        script = script.replace("127.0.0.1:9000", store_address)
        result = subprocess.run(
            ["bash", "-euo", "pipefail", "-c", script],
            cwd=directory,
            env={
                "PATH": f"{directory}:{os.environ['PATH']}",
                "FLOTILLA_URL": f"http://{node_address}",
            },
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=LONG_TIMEOUT,
            check=False,
        )
    has_output = all(output in result.stdout for output in EXPECTED_OUTPUT.findall(script))
    # Hrana reports the error of a statement with status 200.
    passed = result.returncode == 0 and has_output and '"type":"error"' not in result.stdout
    print(f"{'pass' if passed else 'FAIL'}  {page} ({len(extract_blocks(page))} blocks)")
    if not passed:
        print(script, result.stdout, result.stderr, sep="\n")
    return passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    binary = parser.parse_args().binary.resolve()
    results = []
    for page in filter(extract_blocks, PAGES):
        with tempfile.TemporaryDirectory() as directory:
            results.append(run_page(binary, page, Path(directory)))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
