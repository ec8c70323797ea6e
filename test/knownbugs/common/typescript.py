"""Builds programs that use the TypeScript client. That needs 'npm ci' in client/typescript."""
import subprocess
from pathlib import Path

CLIENT_DIRECTORY = Path(__file__).resolve().parents[3] / "client/typescript"


def bundle_program(source: str, output_path: str) -> None:
    """source imports the client from "./src/index.ts"."""
    bundler = [CLIENT_DIRECTORY / "node_modules/.bin/esbuild", "--bundle", "--loader=ts", "--platform=node", "--format=esm", "--log-level=error", f"--outfile={output_path}"]
    subprocess.run(bundler, input=source, text=True, cwd=CLIENT_DIRECTORY, check=True)
