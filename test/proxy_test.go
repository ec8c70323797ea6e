package test

import (
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// startNginx returns the address of an nginx that has proxy_pass and deploy/nginx.conf, and balances over the nodes.
func (f *fixture) startNginx(listenOptions string, nodes ...string) string {
	f.t.Helper()
	path, err := exec.LookPath("nginx")
	if err != nil {
		f.t.Skip("nginx is not installed")
	}
	_, address, err := f.ports.AllocateNodeAddresses("nginx")
	checkNoError(f.t, err)
	directory, upstreams := f.t.TempDir(), ""
	for _, node := range nodes {
		upstreams += fmt.Sprintf("server %s;", f.Node(node).ClientAddress())
	}
	scheme := "http"
	if f.options.CredentialsDirectory != "" {
		scheme = "https"
	}
	configPath := filepath.Join(directory, "nginx.conf")
	checkNoError(f.t, os.WriteFile(configPath, fmt.Appendf(nil, `daemon off; master_process off; pid nginx.pid; events {}
		http {
			access_log off; client_body_temp_path body; proxy_temp_path proxy;
			fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
			upstream sheaf { %s }
			server { listen %s %s; location / { proxy_pass %s://sheaf; include %q; } }
		}`, upstreams, address, listenOptions, scheme, must(filepath.Abs("../deploy/nginx.conf"))(f.t)), 0o600))
	command := exec.CommandContext(f.ctx, path, "-p", directory, "-c", configPath, "-e", "error.log")
	checkNoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() }) // The end of f.ctx kills it.
	waitUntil(f.t, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return address
}

// A node with credentials accepts only TLS 1.3, which nginx offers by default only since 1.23.4.
func TestNginxReachesNodesWithCredentials(t *testing.T) {
	f := startFixture(t, localcluster.Options{CredentialsDirectory: t.TempDir()})
	request := must(http.NewRequestWithContext(f.ctx, http.MethodGet, "http://"+f.startNginx("", "n0")+"/livez", nil))(t)
	response, err := http.DefaultClient.Do(request)
	checkNoError(t, err)
	defer response.Body.Close()
	checkEqual(t, http.StatusOK, response.StatusCode)
}

// K195: the certificate names only the proxy's host, and is from another authority than the nodes'.
func TestCommandsWorkThroughAProxyWithItsOwnCertificate(t *testing.T) {
	f := startFixture(t, localcluster.Options{CredentialsDirectory: t.TempDir()})
	target := must(url.Parse(f.Node("n0").URL()))(t)
	handler := httputil.NewSingleHostReverseProxy(target)
	handler.Transport = &http.Transport{TLSClientConfig: must(credentials.LoadClient(f.options.CredentialsDirectory))(t).NewTLSConfig("n0")}
	proxy := httptest.NewTLSServer(handler)
	defer proxy.Close()
	clientDirectory := t.TempDir()
	checkNoError(t, os.CopyFS(clientDirectory, os.DirFS(f.options.CredentialsDirectory)))
	runAt := func(address string, arguments ...string) commandResult {
		return f.runCommand(append(arguments, "--address", address, "--credentials", clientDirectory)...)
	}
	address := proxy.Listener.Addr().String()
	runAt(address, "status").checkFailure("certificate")

	// Without the cluster's authority the command reaches no node directly, as behind a firewall.
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	checkNoError(t, os.WriteFile(filepath.Join(clientDirectory, "ca.crt"), authority, 0o600))
	runAt(address, "put", "east", "east-bridge", "note", "k", "proxied").checkSuccess()
	runAt(address, "get", "east").checkSuccess("proxied")
	runAt(address, "cluster", "undrain", "m0").checkSuccess()
	runAt(address, "status").checkSuccess("3 of 3")
	runAt(strings.Replace(address, "127.0.0.1", "localhost", 1), "status").checkFailure("not localhost")
}

func TestClientWorksThroughNginx(t *testing.T) {
	for name, listenOptions := range map[string]string{"HTTP1": "", "HTTP2": "http2"} {
		t.Run(name, func(t *testing.T) {
			// A client leaves its route when the owner changes, so a stall of the host must not cause a failover.
			f := startFixture(t, localcluster.Options{NodeFlags: []string{"--failure-timeout", "10s"}})
			routes := map[string]string{"west": f.startNginx(listenOptions, "n0")}
			store := must(client.Connect(f.ctx, client.Config{Routes: routes, RetryTimeout: hangTimeout}))(t)
			defer store.Close()
			must(store.GetTopology(f.ctx))(t)

			// The request has 2 MiB, which is more than nginx accepts by default.
			var largeWrites []*sheafv1.Write
			for index := range 32 {
				largeWrites = append(largeWrites, client.Put("west-depot", "note", fmt.Sprint(index), client.Text(strings.Repeat("x", 64<<10))))
			}
			must(store.Write(f.ctx, "west", largeWrites...))(t)

			const writeCount = 5000
			var unfinished sync.WaitGroup
			for index := range writeCount {
				unfinished.Add(1)
				writes := []*sheafv1.Write{newPositionWrite("west-tunnel", fmt.Sprint(index), int64(index))}
				store.WriteAsync(f.ctx, "west", writes, func(_ []*sheafv1.WriteResult, err error) {
					defer unfinished.Done()
					if err != nil {
						t.Error(err)
					}
				})
			}
			unfinished.Wait()
			f.store = store
			f.checkKeys("west", "west-tunnel", writeCount)
			checkEqual(t, routes["west"], must(store.GetAddress(f.ctx, "west"))(t))
			errAgreed := errors.New("received an agreed event")
			checkEqual(t, errAgreed.Error(), store.Watch(f.ctx, &sheafv1.WatchRequest{Tile: "west"}, func(event *sheafv1.WatchEvent) error {
				if event.Status == agreed {
					return errAgreed
				}
				return nil
			}).Error())
		})
	}
}
