package tasks

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

const (
	libraryDirectory = "shared/software/environment/lib"
	libraryCount     = 26
	librarySize      = 16 << 10
	inputCount       = 64
	inputSize        = 384 << 10
)

// file is the expected content at a path, which is relative to the directory of a seed.
type file struct {
	path    string
	content []byte
}

func generateFile(random *rand.Rand, path string, size int) file {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], random.Uint64())
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(content) // It cannot fail.
	return file{path, content}
}

// sharedFiles are the files that all tasks read.
type sharedFiles struct {
	// directory is relative to a mount.
	directory         string
	libraries, inputs []file
}

func newSharedFiles(seed uint64) *sharedFiles {
	random := rand.New(rand.NewPCG(seed, 0))
	shared := &sharedFiles{directory: fmt.Sprintf("%s/seed-%d", RootDirectory, seed)}
	for index := range libraryCount {
		shared.libraries = append(shared.libraries, generateFile(random, fmt.Sprintf("%s/lib%d.so", libraryDirectory, index), librarySize))
	}
	for index := range inputCount {
		shared.inputs = append(shared.inputs, generateFile(random, fmt.Sprintf("shared/inputs/project/sample-%d/reads-%d.fq", index/8, index%8), inputSize))
	}
	return shared
}

// install creates the files unless another run has, and checks that every mount shows them.
func (s *sharedFiles) install(ctx context.Context, mounts []string, runID string) error {
	for _, mount := range mounts {
		if _, err := os.Stat(mount); err != nil {
			return fmt.Errorf("mount: %w", err)
		}
	}
	directory := filepath.Join(mounts[0], s.directory)
	_, err := os.Stat(directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = s.createAtomically(directory, directory+"."+runID)
	}
	if err != nil {
		return err
	}
	for _, mount := range mounts[1:] {
		if err := (host{mount, new(measurements)}).awaitName(ctx, s.directory); err != nil {
			return fmt.Errorf("mount %s does not show the files of mount %s: %w", mount, mounts[0], err)
		}
	}
	return nil
}

func (s *sharedFiles) createAtomically(directory, temporaryDirectory string) error {
	for _, shared := range slices.Concat(s.libraries, s.inputs) {
		path := filepath.Join(temporaryDirectory, shared.path)
		if err := os.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
			return err
		}
		if err := os.WriteFile(path, shared.content, fileMode); err != nil {
			return err
		}
	}
	err := os.Rename(temporaryDirectory, directory)
	if errors.Is(err, fs.ErrExist) {
		return os.RemoveAll(temporaryDirectory) // A concurrent run has created the same files.
	}
	return err
}
