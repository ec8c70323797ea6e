#!/usr/bin/env python3
"""The Go client sends a write that has waited behind another batch beyond RetryTimeout.

Usage: late_batch_is_sent.py SHEAF_BINARY CHECKOUT"""
import subprocess, sys

result = subprocess.run(["go", "test", "-tags", "knownbugs", "-count", "1", "-run", "^TestWriteBehindAnUnansweredBatchIsNotSentAfterRetryTimeout$", "./client"],
                        cwd=sys.argv[2], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
print(result.stdout)
sys.exit(1 if "expected ErrRefused" in result.stdout else 2 if result.returncode else 0)
