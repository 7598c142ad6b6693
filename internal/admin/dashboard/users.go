package dashboard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// maxSampleUserCount limits sample.Users.
const maxSampleUserCount = 5

// userSample is the load of one user during a sample. Its low precision keeps the history file small.
type userSample struct {
	admin.User
	// Client is the user's busiest client during the sample.
	Client              string  `json:"client"`
	OperationsPerSecond float32 `json:"operations_per_second"`
	BytesPerSecond      float32 `json:"bytes_per_second"`
}

func (u userSample) getWeight() float64 {
	return admin.ComputeWeight(float64(u.OperationsPerSecond), float64(u.BytesPerSecond))
}

func selectBusiestUsers(usage *admin.Usage) []userSample {
	users := []userSample{}
	for _, user := range takeFirst(usage.Users, maxSampleUserCount) {
		users = append(users, userSample{user.User, user.BusiestClient, float32(user.OperationsPerSecond), float32(user.GetBytesPerSecond())})
	}
	return users
}

type userClient struct {
	uid    uint32
	client string
}

// averageUsers returns the users with the highest mean load in a minute, or nil if no sample knows its users.
// The part of the minute that samples do not cover counts as idle, or a short burst would outrank a long one.
func averageUsers(samples []sample) []userSample {
	known := slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.Users == nil })
	if len(known) == 0 {
		return nil
	}
	coveredMS := float32(sampleInterval.Milliseconds())
	if count := len(known); count > 1 {
		coveredMS = float32(known[count-1].TimeMS-known[0].TimeMS) * float32(count) / float32(count-1)
	}
	weight := min(1, coveredMS/float32(time.Minute.Milliseconds())) / float32(len(known))
	meanByUID := map[uint32]userSample{}
	weightByUserClient := map[userClient]float64{}
	for _, s := range known {
		for _, user := range s.Users {
			mean, isKnown := meanByUID[user.UID]
			key := userClient{user.UID, user.Client}
			if weightByUserClient[key] += user.getWeight(); !isKnown || weightByUserClient[key] > weightByUserClient[userClient{user.UID, mean.Client}] {
				mean.Client = user.Client
			}
			mean.User = user.User
			mean.OperationsPerSecond += user.OperationsPerSecond * weight
			mean.BytesPerSecond += user.BytesPerSecond * weight
			meanByUID[user.UID] = mean
		}
	}
	return rankUsers(meanByUID)
}

// userPeak is the sample in which a user was busiest.
type userPeak struct {
	userSample
	TimeMS int64 `json:"time_ms"`
}

func findPeaks(samples []sample) map[uint32]userPeak {
	peakByUID := map[uint32]userPeak{}
	for _, s := range samples {
		for _, user := range s.Users {
			if user.getWeight() >= peakByUID[user.UID].getWeight() {
				peakByUID[user.UID] = userPeak{user, s.TimeMS}
			}
		}
	}
	return peakByUID
}

// rankUsers returns up to maxSampleUserCount loads, the highest first.
func rankUsers[Load interface{ getWeight() float64 }](loadByUID map[uint32]Load) []Load {
	uids := slices.SortedFunc(maps.Keys(loadByUID), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(loadByUID[b].getWeight(), loadByUID[a].getWeight()), cmp.Compare(a, b))
	})
	loads := []Load{}
	for _, uid := range takeFirst(uids, maxSampleUserCount) {
		loads = append(loads, loadByUID[uid])
	}
	return loads
}

func takeFirst[Item any](items []Item, count int) []Item { return items[:min(len(items), count)] }
func takeLast[Item any](items []Item, count int) []Item  { return items[max(0, len(items)-count):] }
