package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const natsBucket, natsStream = "bench", "KV_bench"

type natsPeer struct{ opts options }

func dialNATS(ctx context.Context, index int) (jetstream.JetStream, error) {
	connection, err := nats.Connect(fmt.Sprintf("nats://127.0.0.1:%d", 21420+index), nats.NoReconnect())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, connection.Close)
	return jetstream.New(connection)
}

func (p *natsPeer) startCluster(servers *serverGroup) error {
	for index := range 3 {
		configuration := fmt.Sprintf(`server_name: "%d"
listen: "127.0.0.1:%d"
jetstream { store_dir: "data", sync_interval: always }
cluster {
  name: bench
  listen: "127.0.0.1:%d"
  routes: ["nats://127.0.0.1:21430", "nats://127.0.0.1:21431", "nats://127.0.0.1:21432"]
}
`, index, 21420+index, 21430+index)
		if err := servers.startServer(configuration, "-c", "server.conf"); err != nil {
			return err
		}
	}
	return retryUntil(30*time.Second, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		client, err := dialNATS(ctx, 0)
		if err != nil {
			return err
		}
		_, err = client.CreateOrUpdateKeyValue(ctx, jetstream.KeyValueConfig{Bucket: natsBucket, Replicas: 3,
			Storage: jetstream.FileStorage, History: 1})
		return err
	})
}

func (p *natsPeer) findLeader() (int, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	client, err := dialNATS(ctx, 0)
	if err != nil {
		return 0, err
	}
	stream, err := client.Stream(ctx, natsStream)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(stream.CachedInfo().Cluster.Leader)
}

func (p *natsPeer) connectWriters(ctx context.Context, replicaIndex int) (writeFunc, error) {
	buckets := make([]jetstream.KeyValue, p.opts.connectionCount)
	for index := range buckets {
		client, err := dialNATS(ctx, replicaIndex)
		if err != nil {
			return nil, err
		}
		if buckets[index], err = client.KeyValue(ctx, natsBucket); err != nil {
			return nil, err
		}
	}
	return func(workerIndex int, batch []record) error {
		requestContext, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		for _, entry := range batch {
			if _, err := buckets[workerIndex%len(buckets)].PutString(requestContext, entry.key, entry.value); err != nil {
				return err
			}
		}
		return nil
	}, nil
}

// startWatcher recreates the watcher until its consumer is hosted on replicaIndex,
// because the server assigns the consumer to a random replica of the stream.
func (p *natsPeer) startWatcher(ctx context.Context, replicaIndex int, run *runState) error {
	client, err := dialNATS(ctx, replicaIndex)
	if err != nil {
		return err
	}
	bucket, err := client.KeyValue(ctx, natsBucket)
	if err != nil {
		return err
	}
	stream, err := client.Stream(ctx, natsStream)
	if err != nil {
		return err
	}
	return retryUntil(20*time.Second, func() error {
		for name := range stream.ConsumerNames(ctx).Name() {
			_ = stream.DeleteConsumer(ctx, name) // A consumer that remains fails the check below.
		}
		watcher, err := bucket.WatchAll(ctx, jetstream.UpdatesOnly())
		if err != nil {
			return err
		}
		var hosts []string
		for info := range stream.ListConsumers(ctx).Info() {
			if info.Cluster != nil {
				hosts = append(hosts, info.Cluster.Leader)
			}
		}
		if len(hosts) != 1 || hosts[0] != strconv.Itoa(replicaIndex) {
			_ = watcher.Stop() // The next attempt deletes its consumer.
			return fmt.Errorf("consumer hosts are %v, expected [%d]", hosts, replicaIndex)
		}
		go func() {
			for entry := range watcher.Updates() {
				if entry != nil {
					run.observeValue(record{entry.Key(), string(entry.Value())})
				}
			}
		}()
		return nil
	})
}

func (p *natsPeer) listReplicationMatches() ([]string, error) {
	return listTCPMatches("21430-21432"), nil
}
