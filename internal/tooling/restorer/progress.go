package restorer

import "sync"

// Stage is what the command is doing.
type Stage uint8

// The stages, in order. A repeat may omit StageClosing.
const (
	StageChecking Stage = iota
	StageClosing
	StageCreating
	StageLoading
	StageOpening
)

func (s Stage) String() string {
	return [...]string{"checking", "closing", "creating", "loading", "opening"}[s]
}

// Progress describes a running restore.
type Progress struct {
	Stage Stage
	// CompletedCount of TileCount tiles have passed the stage. TileCount is 0 while the stage calls no tile.
	CompletedCount, TileCount int
	// Detail is the latest failure that the command repeats a call for, or "" after a success.
	Detail string
}

// progressReporter is safe for concurrent use.
type progressReporter struct {
	progressMutex sync.Mutex
	progress      Progress
	onProgress    func(Progress)
}

func (p *progressReporter) updateProgress(update func(*Progress)) {
	p.progressMutex.Lock()
	defer p.progressMutex.Unlock()
	update(&p.progress)
	if p.onProgress != nil {
		p.onProgress(p.progress)
	}
}

func (p *progressReporter) beginStage(stage Stage, tileCount int) {
	p.updateProgress(func(progress *Progress) { *progress = Progress{Stage: stage, TileCount: tileCount} })
}

func (p *progressReporter) countTile() {
	p.updateProgress(func(progress *Progress) { progress.CompletedCount, progress.Detail = progress.CompletedCount+1, "" })
}

func (p *progressReporter) reportWait(detail string) {
	p.updateProgress(func(progress *Progress) { progress.Detail = detail })
}
