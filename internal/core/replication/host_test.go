package replication

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestSuspicionStartsFailoverAndTileReturns(t *testing.T) {
	c := newTestCluster(t)
	c.check(c.a.write("first"))
	ownerEpoch := c.a.owner.OwnerEpoch()
	c.a.crash()
	c.runFor(20 * time.Millisecond)
	c.b.getLog().Suspect()
	c.c.getLog().Suspect()
	owner, duration := c.waitForOwner(c.b, c.c)
	if duration < failureTimeout || duration > failureTimeout+30*time.Millisecond || owner.owner.OwnerEpoch() <= ownerEpoch || owner.host.FailoverCount != 1 {
		t.Errorf("failover %d took %v to owner epoch %d; expected one, just after %v, above owner epoch %d", owner.host.FailoverCount, duration, owner.owner.OwnerEpoch(), failureTimeout, ownerEpoch)
	}
	c.check(owner.write("second"))
	c.a.start(false)
	c.waitForOwner(c.a)
	c.a.expectRecords("first", "second")
	if c.a.host.HandoverCount != 1 {
		t.Errorf("the tile returned by %d handovers, expected 1", c.a.host.HandoverCount)
	}
}

func TestWrongSuspicionDeposesNobody(t *testing.T) {
	c := newTestCluster(t)
	ownerEpoch := c.a.owner.OwnerEpoch()
	c.b.isCut = true
	c.runFor(time.Second)
	c.b.isCut = false
	c.waitUntil("redundancy returns", c.isRedundant)
	if c.a.owner == nil || c.a.owner.OwnerEpoch() != ownerEpoch || c.c.getLog().fence.Number != ownerEpoch {
		t.Errorf("fence is %d after one backup was cut off, expected the unchanged owner epoch %d", c.c.getLog().fence.Number, ownerEpoch)
	}
}

func TestDeposedOwnerHasNoLeaseConfirmationOrCommit(t *testing.T) {
	c := newTestCluster(t)
	if !c.a.confirm() || !c.a.owner.IsLeasedAt(c.now) {
		t.Fatal("a healthy owner is not confirmed, or has no lease afterwards")
	}
	c.a.isCut = true
	deposed := c.a.owner
	c.b.getLog().loseLeader()
	c.c.getLog().loseLeader()
	owner, _ := c.waitForOwner(c.b, c.c)
	if deposed.IsLeasedAt(c.now) {
		t.Error("the successor serves during its predecessor's lease")
	}
	if err := c.a.write("lost"); !errors.Is(err, ErrCommitTimeout) || c.a.confirm() || !errors.Is(c.a.write("refused"), ErrNoBackup) {
		t.Errorf("write error is %v; expected a commit timeout, no confirmation and then a refusal", err)
	}
	c.check(owner.write("kept"))
	c.a.isCut = false
	c.waitUntil("the deposed owner steps down", func() bool { return c.a.owner == nil })
	c.waitForOwner(c.a)
	c.a.expectRecords("kept")
}

func TestSilentVoterIsExcludedSoThatTheOthersCanRestart(t *testing.T) {
	c := newTestCluster(t)
	c.c.crash()
	c.waitUntil("two voters remain", func() bool { return len(c.a.getLog().header.Members) == 2 })
	c.check(c.a.write("first"))
	c.a.start(false)
	c.b.start(false)
	c.waitForOwner(c.a)
	c.a.expectRecords("first")
	c.c.start(false)
	c.waitUntil("the returning voter is included", c.isRedundant)
}

func TestLastBackupIsProbedAtItsFirstTimeout(t *testing.T) {
	c := newTestCluster(t)
	c.c.crash()
	c.waitUntil("two voters remain", func() bool { return len(c.a.getLog().header.Members) == 2 })
	c.check(c.a.write("first"))
	c.runFor(50 * time.Millisecond)
	lastBackup := c.a.owner.primary
	c.b.crash()
	c.a.owner.Append([]byte("second"), finishFunc(func(error) {}))
	c.waitUntil("the append times out", func() bool { return lastBackup.timeoutCount == 1 })
	if lastBackup.state != contactSuspected {
		t.Errorf("the last backup has the contact state %d after its first timeout, expected contactSuspected", lastBackup.state)
	}
}

func TestColdStartWaitsForEveryVoterOrADeclaration(t *testing.T) {
	c := newTestCluster(t)
	c.check(c.a.write("first"))
	c.a.crash()
	c.b.start(false)
	c.c.start(false)
	c.b.host.DeclareLost("a")
	c.runFor(5 * time.Second)
	if detail := c.c.getLog().DescribeWait(); c.b.owner != nil || c.c.owner != nil || !strings.Contains(detail, `replica "a"`) {
		t.Fatalf("detail is %q, expected no owner and a wait for a", detail)
	}
	c.c.host.DeclareLost("a")
	owner, _ := c.waitForOwner(c.b, c.c)
	owner.expectRecords("first")
}

func TestWipedOwnerFetchesItsLog(t *testing.T) {
	c := newTestCluster(t)
	large := strings.Repeat("0123456789", 100_000)
	c.check(c.a.write(large))
	c.a.blocks = nil
	c.a.start(false)
	c.waitForOwner(c.a)
	c.a.expectRecords(large)
}

func TestEmptyReplicasNeedPermissionToRecreateTheLog(t *testing.T) {
	c := newTestCluster(t)
	for _, n := range c.listRunning() {
		n.blocks = nil
		n.start(false)
	}
	c.runFor(5 * time.Second)
	if detail := c.a.getLog().DescribeWait(); c.a.owner != nil || !strings.Contains(detail, "--recreate-lost-logs") {
		t.Errorf("detail is %q, expected no owner and advice about --recreate-lost-logs", detail)
	}
}

func TestLeavingOwnerHandsOverAndIsExcluded(t *testing.T) {
	c := newTestCluster(t)
	c.check(c.a.write("first"))
	c.a.host.BeginLeave()
	owner, duration := c.waitForOwner(c.b, c.c)
	owner.expectRecords("first")
	duration += c.waitUntil("the node may exit", c.a.host.HasLeft)
	if header := &owner.getLog().header; len(header.Members) != 2 || duration > failureTimeout/3 {
		t.Errorf("leaving took %v and left %d members, expected no wait for a timeout and 2", duration, len(header.Members))
	}
	if epoch := owner.getLog().header.Epoch.Number; epoch != owner.owner.OwnerEpoch() {
		t.Errorf("the exclusion has epoch %d, expected the successor's first, %d", epoch, owner.owner.OwnerEpoch())
	}
}

func TestWholeClusterLeavesWithoutWaiting(t *testing.T) {
	c := newTestCluster(t)
	for _, n := range c.listRunning() {
		n.host.BeginLeave()
	}
	duration := c.waitUntil("all may exit", func() bool { return c.a.host.HasLeft() && c.b.host.HasLeft() && c.c.host.HasLeft() })
	if duration > 2*handoverSlotDuration {
		t.Errorf("leaving took %v, expected at most %v", duration, 2*handoverSlotDuration)
	}
}

func TestElectionOfAnAbandonedAttemptCreatesNoLog(t *testing.T) {
	c := newTestCluster(t)
	for _, n := range c.listRunning() {
		n.blocks = nil
		n.start(true)
	}
	l := c.a.getLog()
	c.waitUntil("a has won the first election", func() bool { return l.election != nil && l.election.phase == phaseLoad })
	for _, n := range []*testNode{c.a, c.b} {
		route := n.local.GetRoute(l.tile)
		n.local.Revision, route.Revision, route.AttemptRevision, route.IsNew, route.Replicas = 2, 2, 2, true, route.Replicas[:2]
		n.host.SetTopology(n.local)
	}
	c.waitUntil("a creates the log", func() bool { return l.owner != nil })
	if members := l.header.Members; len(members) != 2 || l.header.GetMember(c.c.local.Self.ID).IsVoter {
		t.Errorf("the first epoch has the members %+v, expected a and b, which the second attempt places", members)
	}
}
