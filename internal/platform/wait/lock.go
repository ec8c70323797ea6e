package wait

import "sync"

// Lock is a mutex that may be held during a write to a connection. A goroutine that waits for a sync.Mutex stops the
// clock of testing/synctest, so the write's deadline would never pass in a test. The zero value is unlocked.
type Lock struct {
	mutex       sync.Mutex
	wasUnlocked sync.Cond
	isLocked    bool
}

// Lock implements sync.Locker.
func (l *Lock) Lock() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.wasUnlocked.L == nil {
		l.wasUnlocked.L = &l.mutex
	}
	for l.isLocked {
		l.wasUnlocked.Wait()
	}
	l.isLocked = true
}

// Unlock implements sync.Locker.
func (l *Lock) Unlock() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLocked = false
	l.wasUnlocked.Signal()
}
