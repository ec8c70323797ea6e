package main

import (
	"context"
	"fmt"
	"log"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

type etcdPeer struct{ opts options }

func formatEtcdClientURL(index int) string { return fmt.Sprintf("http://127.0.0.1:%d", 21370+index) }
func formatEtcdPeerURL(index int) string   { return fmt.Sprintf("http://127.0.0.1:%d", 21380+index) }

func dialEtcd(ctx context.Context, index int) (*clientv3.Client, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{formatEtcdClientURL(index)}, Logger: zap.NewNop()})
	if err == nil {
		context.AfterFunc(ctx, func() { _ = client.Close() })
	}
	return client, err
}

func (p *etcdPeer) startCluster(servers *serverGroup) error {
	var members []string
	for index := range 3 {
		members = append(members, fmt.Sprintf("member%d=%s", index, formatEtcdPeerURL(index)))
	}
	for index := range 3 {
		clientURL, peerURL := formatEtcdClientURL(index), formatEtcdPeerURL(index)
		if err := servers.startServer("", append(p.opts.listServerFlags(index), fmt.Sprintf("--name=member%d", index), "--data-dir=data",
			"--listen-client-urls="+clientURL, "--advertise-client-urls="+clientURL,
			"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL,
			"--initial-cluster="+strings.Join(members, ","), "--quota-backend-bytes=8589934592",
			"--logger=zap", "--log-level=error")...); err != nil {
			return err
		}
	}
	return nil
}

func (p *etcdPeer) findLeader() (int, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	for index := range 3 {
		client, err := dialEtcd(ctx, index)
		if err != nil {
			return 0, err
		}
		status, err := client.Status(ctx, formatEtcdClientURL(index))
		if err == nil && status.Leader == status.Header.MemberId {
			return index, nil
		}
	}
	return 0, fmt.Errorf("no etcd member reports itself as leader")
}

func (p *etcdPeer) connectWriters(ctx context.Context, replicaIndex int) (writeFunc, error) {
	clients := make([]*clientv3.Client, p.opts.connectionCount)
	for index := range clients {
		var err error
		if clients[index], err = dialEtcd(ctx, replicaIndex); err != nil {
			return nil, err
		}
	}
	return func(workerIndex int, batch []record) (err error) {
		requestContext, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		client := clients[workerIndex%len(clients)]
		if len(batch) == 1 {
			_, err = client.Put(requestContext, batch[0].key, batch[0].value)
			return err
		}
		// A Txn rejects duplicate keys, so only the last write of each key in batch is sent.
		var operations []clientv3.Op
		seenKeys := make(map[string]bool, len(batch))
		for index := len(batch) - 1; index >= 0; index-- {
			if entry := batch[index]; !seenKeys[entry.key] {
				seenKeys[entry.key] = true
				operations = append(operations, clientv3.OpPut(entry.key, entry.value))
			}
		}
		_, err = client.Txn(requestContext).Then(operations...).Commit()
		return err
	}, nil
}

func (p *etcdPeer) startWatcher(ctx context.Context, replicaIndex int, run *runState) error {
	client, err := dialEtcd(ctx, replicaIndex)
	if err != nil {
		return err
	}
	responses := client.Watch(ctx, keyPrefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	if response := <-responses; !response.Created {
		return fmt.Errorf("watch on member %d was not created: %w", replicaIndex, response.Err())
	}
	go func() {
		for response := range responses {
			if err := response.Err(); err != nil && ctx.Err() == nil {
				log.Printf("watch on member %d: %v", replicaIndex, err)
			}
			for _, event := range response.Events {
				run.observeValue(record{string(event.Kv.Key), string(event.Kv.Value)})
			}
		}
	}()
	return nil
}

func (p *etcdPeer) listReplicationMatches() ([]string, error) {
	return listTCPMatches("21380-21382"), nil
}
