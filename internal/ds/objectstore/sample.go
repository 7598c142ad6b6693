package objectstore

import (
	"math/rand/v2"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A sample of a clone's blocks tells how much space its copy needs on a store that has a part of its family.

// SampleBlocks divides the data blocks of an object into up to object.MaxSampleCount equal runs, and returns a random block of each.
func (s *Store) SampleBlocks(id object.ID) (samples []object.BlockSample, _ error) {
	o, err := s.lockObject(id, lockShared)
	if err != nil {
		return nil, err
	}
	defer o.unlock()
	dataCount := o.entry.summary.dataCount
	sampleCount := min(dataCount, object.MaxSampleCount)
	var ranks []uint64
	for index := range sampleCount {
		start, end := index*dataCount/sampleCount, (index+1)*dataCount/sampleCount
		ranks = append(ranks, start+rand.Uint64N(end-start))
	}
	ranksByPage := map[uint64][]uint64{}
	var firstRank uint64
	err = s.scanSummaries(id, span{0, maxBlockCount}, func(number uint64, pageSummary summary) bool {
		for ; len(ranks) > 0 && ranks[0] < firstRank+pageSummary.dataCount; ranks = ranks[1:] {
			ranksByPage[number] = append(ranksByPage[number], ranks[0]-firstRank)
		}
		firstRank += pageSummary.dataCount
		return true
	})
	if err != nil {
		return nil, err
	}
	for number, pageRanks := range ranksByPage {
		current, err := o.getPage(number)
		if err != nil {
			return nil, err
		}
		for block, rank := number*pageBlocks, uint64(0); block < getPageSpan(number).end; block++ {
			if pointer := current.getPointer(block); pointer.getSummary(block).dataCount > 0 {
				if slices.Contains(pageRanks, rank) {
					samples = append(samples, object.BlockSample{Block: block, Checksum: pointer.checksum})
				}
				rank++
			}
		}
	}
	return samples, nil
}

// FindMissingBlocks returns those of samples to which a copy with the given Info.Origin could not link.
func (s *Store) FindMissingBlocks(origin object.FileID, samples []object.BlockSample) (missing []object.BlockSample, _ error) {
	root, err := s.findRoot(origin)
	samplesByPage := map[uint64][]object.BlockSample{}
	for _, sample := range samples {
		samplesByPage[sample.Block/pageBlocks] = append(samplesByPage[sample.Block/pageBlocks], sample)
	}
	for number, pageSamples := range samplesByPage {
		if err == nil {
			pageSamples, err = s.removeLinkableSamples(pageReference{root, number}, pageSamples)
			missing = append(missing, pageSamples...)
		}
	}
	return missing, err
}

func (s *Store) removeLinkableSamples(reference pageReference, samples []object.BlockSample) ([]object.BlockSample, error) {
	o, err := s.lockRoot(reference.object, lockShared)
	if err != nil {
		return nil, err
	}
	defer o.unlock()
	group, err := s.loadPageGroup(reference)
	for versions := group.versions; len(versions) > 0 && len(samples) > 0 && err == nil; versions = versions[1:] {
		var current *page
		current, err = group.getPage(versions[0].version)
		samples = slices.DeleteFunc(samples, func(sample object.BlockSample) bool {
			pointer := current.getPointer(sample.Block)
			return pointer.isStored() && pointer.checksum == sample.Checksum
		})
	}
	return samples, err
}
