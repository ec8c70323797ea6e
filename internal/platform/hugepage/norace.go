//go:build !race

package hugepage

const isRaceBuild = false
