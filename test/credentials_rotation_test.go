package test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

// nodeClientScript opens a new connection to the URL of each input line, with the present token, and prints the result.
const nodeClientScript = `
	import { readFileSync } from "node:fs";
	import { request } from "node:https";
	import { createInterface } from "node:readline";
	for await (const url of createInterface({ input: process.stdin })) {
		const headers = { Authorization: "Bearer " + readFileSync("write.token", "utf8").trim() };
		request(url + "/metrics", { agent: false, headers }, (response) => console.log(response.resume().statusCode))
			.on("error", (error) => console.log(error.message)).end();
	}`

// startNodeClient starts Node.js with the files of the directory "gateway". It reads ca.crt only then.
func (f securedFixture) startNodeClient() (checkCall func(url string)) {
	if _, err := exec.LookPath("node"); err != nil && os.Getenv("SHEAF_REQUIRE_BROWSER") == "" {
		f.t.Skipf("needs Node.js on PATH: %v", err)
	}
	command := exec.CommandContext(f.ctx, "node", "--input-type=module", "--eval", nodeClientScript)
	command.Dir, command.Env = f.getPath("gateway"), append(os.Environ(), "NODE_EXTRA_CA_CERTS=ca.crt")
	input, output := must(command.StdinPipe())(f.t), bufio.NewScanner(must(command.StdoutPipe())(f.t))
	checkNoError(f.t, command.Start())
	f.t.Cleanup(func() {
		_ = input.Close()
		_ = command.Wait() // The test's context may have killed it.
	})
	return func(url string) {
		f.t.Helper()
		must(fmt.Fprintln(input, url))(f.t)
		output.Scan()
		checkEqual(f.t, "200", output.Text())
	}
}

// waitForDistribution returns once the running nodes have the last files of a rotation.
func (f securedFixture) waitForDistribution(flags string) {
	f.t.Helper()
	checkContains(f.t, f.runScript("sheaf credentials rotate finish --topology city.json 2>&1 "+flags+" || true"), "no rotation in progress")
}

func TestNodeClientAndExportedTokenOutlastTwoRotations(t *testing.T) {
	f := startSecuredFixture(t)
	checkCall := f.startNodeClient()
	checkCall(f.Node("n0").URL())
	f.runScript("sheaf credentials export --topology city.json --machine m0 --output-dir m0-credentials --token admin")
	for range 2 {
		f.runScript(readManualBlock(t, "Rotate the credentials"))
		f.waitForDistribution("")
		checkCall(f.Node("n0").URL())
		f.runScript("cmp credentials/admin.token host-m0/admin.token; test ! -e host-m1/admin.token")
	}
	f.runScript("sheaf credentials export --topology city.json --machine m0 --output-dir m0-credentials --token none; test ! -e m0-credentials/admin.token")
}

func TestRotationSkipsOnlyStoppedNodes(t *testing.T) {
	f := startSecuredFixture(t)
	runStep := func(step string, flags ...string) commandResult {
		return f.runCommand(append([]string{"credentials", "rotate", step, "--topology", f.TopologyPath(), "--credentials", f.getPath("credentials")}, flags...)...)
	}
	f.runScript("cp -r credentials old")
	f.selectNodes("n2").Pause()
	runStep("prepare", "--skip-check", "--timeout", "1ms").checkFailure("nothing was changed", "these nodes run", "n2")
	f.selectNodes("n2").Kill()
	waitUntil(t, func() error {
		if output := runStep("prepare", "--timeout", "1ms").stderr; !strings.Contains(output, "do not answer: n2; start them, or pass --skip-check") {
			return fmt.Errorf("the output is %q, expected the advice for n2", output)
		}
		return nil
	})
	runStep("prepare", "--skip-check").checkSuccess()
	runStep("switch", "--skip-check", "--timeout", "1ms").checkFailure("nothing was changed")

	f.runScript(`for machine in m0 m1; do sheaf credentials export --topology city.json --machine $machine --output-dir host-$machine; done`)
	f.runScript(strings.Replace(readManualBlock(t, "Rotate the credentials"), `"$step"`, `"$step" --skip-check`, 1))
	f.waitForDistribution("--skip-check")
	f.runScript("cp credentials/ca.crt old/")
	f.runCommand("status", "--address", f.Node("n0").ClientAddress(), "--credentials", f.getPath("old")).checkFailure("unauthenticated")
	f.restart("n2")
	f.waitUntilRedundant()

	f.Nodes().Kill()
	runStep("prepare").checkFailure("If every node is stopped, pass --skip-check")
	runStep("prepare", "--skip-check").checkSuccess()
}

// K471.
func TestRotationRefusesATopologyThatLacksARunningNode(t *testing.T) {
	f := startSecuredFixture(t)
	f.runScript(`sheaf credentials rotate prepare --topology city.json
		for machine in m0 m1 m2; do sheaf credentials export --topology city.json --machine $machine --output-dir host-$machine; done
		sed 's/"n2"/"former"/g' city.json > outdated.json`)
	expected := hashFiles(t, f.getPath("credentials"))
	for _, step := range []string{"switch", "finish"} {
		f.runCommand("credentials", "rotate", step, "--topology", f.getPath("outdated.json"), "--credentials", f.getPath("credentials")).
			checkFailure("nothing was changed", "--topology lacks", "n2")
	}
	checkEqual(t, expected, hashFiles(t, f.getPath("credentials")))
}

func TestRotationIsRefusedUntilThePreviousReleaseCannotReturn(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	f := startRelease(t, format5Commit, localcluster.Options{CredentialsDirectory: directory})
	// That release records its cluster on the host a moment after the creation. Without a record, a stopped cluster needs --identity.
	waitUntil(t, func() error {
		if paths := must(filepath.Glob(filepath.Join(f.options.DataDirectory, "state", "sheaf", "origin-*")))(t); len(paths) < len(f.Nodes()) {
			return fmt.Errorf("the host's records are %v, expected one for each node", paths)
		}
		return nil
	})
	f.installWorkingTree()
	f.restart(f.Nodes().Names()...)
	f.runControlCommand("status", "--wait").checkSuccess()
	expected := hashFiles(t, directory)
	for _, flags := range [][]string{nil, {"--skip-check"}, {"write"}} {
		arguments := append([]string{"credentials", "rotate", "prepare", "--topology", f.TopologyPath(), "--credentials", directory}, flags...)
		runProgram(t, clustertest.BuildBinary(t), arguments...).checkFailure("nothing was changed", "finalize-upgrade")
	}
	checkEqual(t, expected, hashFiles(t, directory))
}

func TestStatusReportsACertificateOfAnotherHost(t *testing.T) {
	f := startSecuredFixture(t)
	f.runScript(`sed 's/127\.0\.0\.1:/127.0.0.14:/g' city.json > moved.json; cp -r credentials moved; rm moved/nodes/n1/tls.crt
		sheaf credentials create --topology moved.json --output-dir moved; cp moved/nodes/n1/tls.crt host-m1/nodes/n1/`)
	waitUntil(t, func() error {
		if output := f.runScript("sheaf status --topology city.json"); !strings.Contains(output, `node "n1" is not valid for its host 127.0.0.1`) {
			return fmt.Errorf("the status is %s, expected the certificate of n1", output)
		}
		return nil
	})
}
