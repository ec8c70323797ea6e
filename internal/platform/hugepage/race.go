//go:build race

package hugepage

// isRaceBuild is set because the race detector would touch the shadow memory of the whole reservation.
const isRaceBuild = true
