package agreement

import "github.com/sarnhold-transit/sheafstore/internal/core/section"

func (*testNode) LearnAtOnce(*Endpoint, []section.Update) bool { return true }

func (*testNode) PrepareLearning(*section.Strip) {}

func (*testNode) PrefetchStrip(*section.Strip) {}

func (*testNode) PrefetchOverlap(*Endpoint) {}
