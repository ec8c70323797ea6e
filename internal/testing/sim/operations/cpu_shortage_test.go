package operations

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// cpuModel is a process that needs baseCores, and coresPerTile for each tile that it owns. Above maxCores its requests wait.
type cpuModel struct {
	baseCores, coresPerTile, maxCores float64
	// delaysDatagrams makes its event loop lag instead.
	delaysDatagrams  bool
	overloadDuration time.Duration
}

func (r *ring) startCPUModel(n *sim.Node, model *cpuModel) {
	const step = 50 * time.Millisecond
	usage, stepCount := controller.Usage{CoreCount: 1}, 0
	var runStep func()
	runStep = func() {
		neededCores := model.baseCores + model.coresPerTile*float64(r.countOwned(n))
		usage.CPUTime += time.Duration(min(neededCores, model.maxCores) * float64(step))
		if stepCount++; stepCount%int(time.Second/step) == 0 {
			sample := usage
			n.Submit(func(machine *node.Node) { machine.SetUsage(sample) })
		}
		if neededCores > model.maxCores {
			model.overloadDuration += step
			n.Submit(func(machine *node.Node) {
				if model.delaysDatagrams {
					machine.ReportLag(slowOwnerLag)
				} else {
					machine.ReportRequestDelay(slowOwnerLag)
				}
			})
		}
		r.Schedule(step, runStep)
	}
	runStep()
}

// startLoadedRing returns the models of the owner of 40 tiles and of its backups. Its tiles need neededCores from then on.
func startLoadedRing(t *testing.T, owner, backup cpuModel, neededCores float64) (*lateOwnerRing, []*cpuModel) {
	r := startLateOwnerRing(t, 40)
	models := []*cpuModel{&owner, new(backup), new(backup)}
	for index, n := range []*sim.Node{r.owner, r.Nodes[4], r.Nodes[5]} {
		r.startCPUModel(n, models[index])
	}
	r.RunFor(3 * time.Second)
	for _, model := range models {
		model.coresPerTile = neededCores / float64(len(r.tiles))
	}
	return r, models
}

// K403, K410. The backups' load rises with the tiles that they take, and the tiles return several times.
func TestOwnerOnASlowMachineShedsToIdleBackups(t *testing.T) {
	for name, delaysDatagrams := range map[string]bool{"requests wait": false, "datagrams wait": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The base load keeps the owner's use above the level that always counts as a loss.
			owner := cpuModel{baseCores: 0.3, maxCores: 0.4, delaysDatagrams: delaysDatagrams}
			r, models := startLoadedRing(t, owner, cpuModel{baseCores: 0.07, maxCores: 1}, 0.8)
			r.RunFor(4 * time.Second)
			r.require(r.countOwned(r.owner) <= 5, "the owner to keep at most 5 tiles after 4 s, but it has %d", r.countOwned(r.owner))
			r.RunFor(36 * time.Second)
			r.require(models[0].overloadDuration < 8*time.Second, "under 8 s of overload in 40 s, but it lasted %v", models[0].overloadDuration)
		})
	}
}

func TestDelayedRequestsShedNoTileInASurge(t *testing.T) {
	for name, test := range map[string]struct{ owner, backup cpuModel }{
		"busy backups":       {cpuModel{baseCores: 0.27, maxCores: 0.4}, cpuModel{baseCores: 0.27, maxCores: 0.4}},
		"burst on one core":  {cpuModel{baseCores: 0.02, maxCores: 1}, cpuModel{baseCores: 0.02, maxCores: 1}},
		"overloaded backups": {cpuModel{baseCores: 0.02, maxCores: 0.2}, cpuModel{baseCores: 0.3, maxCores: 0.2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := startLoadedRing(t, test.owner, test.backup, 2)
			r.RunFor(10 * time.Second)
			r.require(r.countSheddings() == 0, "no tile to be shed, but %d were", r.countSheddings())
		})
	}
}

func TestBackupsWhoseRequestsWaitGiveTheTilesBack(t *testing.T) {
	t.Parallel()
	const duration = time.Minute
	r, models := startLoadedRing(t, cpuModel{baseCores: 0.45, maxCores: 0.4}, cpuModel{baseCores: 0.07, maxCores: 1}, 8)
	r.RunFor(duration)
	overloadDuration := max(models[1].overloadDuration, models[2].overloadDuration)
	r.require(overloadDuration > 0 && overloadDuration < duration/8, "a backup's requests to wait for under %v, but they did for %v", duration/8, overloadDuration)
}
