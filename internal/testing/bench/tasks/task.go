package tasks

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// The counts and sizes are the means for one job of the traced pipeline.
const (
	missingLibraryCount = 18
	libraryStatCount    = 6
	engineStatCount     = 34
	recordSize          = 1 << 10
	syncedOutputShare   = 0.75
)

// outputSizes are those of the files that the traced pipeline keeps.
var outputSizes = [...]int{19, 120, 120, 10_156, 117_943, 118_646}

const (
	// workDirectoryCount is the number of directories in which all hosts create task directories.
	workDirectoryCount = 256
	// inputSkew is the exponent of the Zipf distribution of the inputs.
	inputSkew          = 1.2
	enginePollInterval = 100 * time.Millisecond
)

// task is one job. The engine writes script, and the executor writes output and then result.
type task struct {
	engine, executor       host
	directory              string
	libraries              []file
	inputs                 [2]file
	script, output, result file
	isOutputSynced         bool
}

func (r *run) newTask(index uint64, total *measurements) *task {
	random := rand.New(rand.NewPCG(r.Seed, index+1))
	inputIndexes := rand.NewZipf(random, inputSkew, 1, inputCount-1)
	directory := fmt.Sprintf("pipeline/work/%02x/%s-%d", random.IntN(workDirectoryCount), r.id, index)
	selectHost := func(mountIndex uint64) host {
		return host{filepath.Join(r.Mounts[mountIndex%uint64(len(r.Mounts))], r.shared.directory), total}
	}
	return &task{
		executor:       selectHost(index),
		engine:         selectHost(index + 1),
		directory:      directory,
		libraries:      r.shared.libraries,
		inputs:         [2]file{r.shared.inputs[inputIndexes.Uint64()], r.shared.inputs[inputIndexes.Uint64()]},
		script:         generateFile(random, directory+"/script", recordSize),
		output:         generateFile(random, directory+"/output", outputSizes[random.IntN(len(outputSizes))]),
		result:         generateFile(random, directory+"/result", recordSize),
		isOutputSynced: random.Float64() < syncedOutputShare,
	}
}

// supervise is the engine's part. It submits the task, polls for the result, and checks the output.
func (t *task) supervise(ctx context.Context) error {
	if err := t.submit(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- t.execute(ctx) }()
	for {
		select {
		case err := <-exited:
			if err == nil {
				err = t.engine.awaitName(ctx, t.result.path)
			}
			if err != nil {
				return err
			}
			return t.collectOutput()
		case <-time.After(enginePollInterval):
			if err := t.engine.statFile(t.result.path); !errors.Is(err, fs.ErrNotExist) {
				// A visible result promises a complete output, even if its rename has not returned.
				return errors.Join(err, t.collectOutput(), <-exited)
			}
		}
	}
}

func (t *task) submit() error {
	if err := os.MkdirAll(t.engine.resolvePath(t.directory), directoryMode); err != nil {
		return err
	}
	return errors.Join(t.engine.checkMissing(t.output.path), t.engine.publishFile(t.script), t.engine.checkMissing(t.result.path))
}

// execute is the executor's part. It loads a program as the dynamic linker does, and runs it.
func (t *task) execute(ctx context.Context) error {
	err := errors.Join(t.executor.awaitName(ctx, t.script.path), t.executor.checkFile(t.script))
	for index := 0; index < len(t.libraries) && err == nil; index++ {
		err = t.loadLibrary(index)
	}
	for _, input := range t.inputs {
		err = errors.Join(err, t.executor.statFile(input.path), t.executor.checkFile(input))
	}
	if err != nil {
		return err
	}
	if err := t.executor.createFile(t.output, t.isOutputSynced); err != nil {
		return err
	}
	return t.executor.publishFile(t.result)
}

func (t *task) loadLibrary(index int) (err error) {
	library := t.libraries[index]
	if index < missingLibraryCount {
		err = t.executor.checkMissing(library.path + ".1")
	}
	if index < libraryStatCount {
		err = errors.Join(err, t.executor.statFile(library.path))
	}
	return errors.Join(err, t.executor.checkFile(library))
}

func (t *task) collectOutput() error {
	err := errors.Join(t.engine.checkFile(t.result), t.engine.checkFile(t.output))
	paths := [...]string{t.output.path, t.inputs[0].path, t.inputs[1].path, t.directory}
	for index := 0; index < engineStatCount && err == nil; index++ {
		err = t.engine.statFile(paths[index%len(paths)])
	}
	now := time.Now()
	return errors.Join(err, os.Chtimes(t.engine.resolvePath(t.output.path), now, now), os.Remove(t.engine.resolvePath(t.script.path)))
}
