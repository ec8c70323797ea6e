package storage

import (
	"errors"
	"os"
)

// replacementSuffix ends the name of the file that replaceFile passes to write.
const replacementSuffix = ".tmp"

// replaceFile gives name a new inode with the output of write, atomically and durably.
func replaceFile(directory *os.Root, name string, write func(*os.File) error) error {
	temporaryName := name + replacementSuffix
	_ = directory.Remove(temporaryName) // OpenFile fails if it remains.
	file, err := directory.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, directory.Remove(temporaryName))
	}
	if err := directory.Rename(temporaryName, name); err != nil {
		return err
	}
	opened, err := directory.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}
