#!/usr/bin/env python3
"""grpc-go's retry policy for UNAVAILABLE never retries a call, because the node sends headers before the error (docs/develop/api.md: Retries).

Builds a grpc-go client with Go and its module proxy, and calls ReadTile on a tile with one running replica.
--control: the same client calls a grpc-go server that answers UNAVAILABLE.
Usage: grpc_retry_policy_never_applies.py SHEAF_BINARY [--control]"""
import os
import shutil
import subprocess
import sys
import tempfile
from cluster import Cluster, IS_CONTROL, create_topology, create_triples, directories, get_address, run_main

SOURCE = '''package main
import ("context"; "fmt"; "net"; "os"; "sync/atomic"
  "google.golang.org/grpc"; "google.golang.org/grpc/codes"; "google.golang.org/grpc/credentials/insecure"; "google.golang.org/grpc/stats"; "google.golang.org/grpc/status"
  "google.golang.org/protobuf/types/known/emptypb"; "google.golang.org/protobuf/types/known/wrapperspb")
type counter struct{ attempts, headers atomic.Int32 }
func (c *counter) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }
func (c *counter) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (c *counter) HandleConn(context.Context, stats.ConnStats) {}
func (c *counter) HandleRPC(_ context.Context, event stats.RPCStats) {
  switch event.(type) { case *stats.Begin: c.attempts.Add(1); case *stats.InHeader: c.headers.Add(1) }
}
func main() {
  address := os.Args[1]
  if address == "control" {
    listener, _ := net.Listen("tcp", "127.0.0.1:0")
    address = listener.Addr().String()
    go grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return status.Error(codes.Unavailable, "") })).Serve(listener)
  }
  var c counter
  connection, _ := grpc.NewClient(address, grpc.WithNoProxy(), grpc.WithStatsHandler(&c), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(
    `{"methodConfig":[{"name":[{}],"retryPolicy":{"maxAttempts":4,"initialBackoff":"0.1s","maxBackoff":"0.1s","backoffMultiplier":1,"retryableStatusCodes":["UNAVAILABLE"]}}]}`))
  // StringValue has the encoding of a ReadTileRequest that sets only its tile.
  err := connection.Invoke(context.Background(), "/sheaf.v1.SheafService/ReadTile", wrapperspb.String("west"), &emptypb.Empty{})
  fmt.Println(status.Code(err), c.attempts.Load(), c.headers.Load())
}'''

def main():
    directories.append(os.environ["SHEAF_REPRO_CLIENT"])
    cluster = Cluster(create_topology(create_triples(3), [{"name": "west", "node": "n0", "private_strips": ["yard"]}])).bootstrap_nodes()
    call_client = lambda address: subprocess.check_output([f"{directories[0]}/client", address], text=True, timeout=30).split()
    assert call_client(get_address(2))[0] == "OK"
    cluster.kill_nodes(0, 1)
    code, attempt_count, header_count = call_client("control" if IS_CONTROL else get_address(2))
    assert code == "Unavailable", code
    return attempt_count != "4", f"attempts, of 4: {attempt_count}; header frames before the error: {header_count}"

if "SHEAF_REPRO_CLIENT" not in os.environ:
    os.environ["SHEAF_REPRO_CLIENT"] = directory = tempfile.mkdtemp(prefix="sheaf-repro-")
    with open(f"{directory}/main.go", "w") as file: file.write(SOURCE)
    build = subprocess.run("go mod init client && go get google.golang.org/grpc@v1.83.2 && go build -mod=mod -p 4 -o client .", shell=True, cwd=directory, capture_output=True, text=True)
    if build.returncode:
        shutil.rmtree(directory)
        print("SETUP FAILED:", build.stderr)
        sys.exit(2)
run_main(main)
