// A store that knows which cluster it belongs to.
//
// A mount point with nothing mounted, a mistyped prefix and another cluster's bucket all look like
// working stores. So a cluster's store holds the object "identity/<cluster id>", written once when
// the cluster is made, and a node neither writes to a store without it nor believes what such a
// store says is absent. The id is in the name, so the object's bytes cannot spoil it.
//
// A copy of the store has the identity too, and only stamps (stamps.h) tell it apart. A worker
// looks for those that its tasks name, whenever it looks for the identity. A control node has a
// Prover, which says here what it has found.
#pragma once

#include <map>
#include <mutex>

#include "base/loop.h"
#include "store/circuit_breaker.h"
#include "store/read_through.h"
#include "store/stamps.h"

namespace patchcensus {

// Gives a store to a cluster. Problem::conflict if it is another's.
[[nodiscard]] Result<> claim_store(Store& store, const std::string& location,
                                   const std::string& cluster_id);

// Requires: that cluster has never run.
[[nodiscard]] Result<> withdraw_claim(Store& store, const std::string& cluster_id);

// Problem::unavailable unless the store answers, and is some cluster's.
[[nodiscard]] Result<> check_has_an_identity(Store& store);

// While the store is not the cluster's, every call gives Problem::unavailable and says why.
class ClusterStore final : public Store {
 public:
  // A folder can be unmounted or covered at any moment, so its identity is read around every write.
  // A bucket changes rarely and charges for each request, so one reading is trusted for a while.
  enum class Kind { folder, bucket };

  ClusterStore(std::shared_ptr<Store> store, Kind kind, std::string location,
               std::string cluster_id, std::function<Instant()> now, std::string endpoint = "");

  // A folder needs none. Requires: no other thread has the store yet.
  void cache_ranges_in(RangeCache cache) { range_cache_ = is_remote() ? cache : RangeCache(); }

  // Reads the identity now, and the expected stamps that it has not yet found.
  [[nodiscard]] Result<> check();

  // From now on, a store without that stamp or a later one is a copy. A node's newest stamp
  // replaces what was expected of it, since a restore may have taken the store back.
  void expect_stamp(const std::string& key, bool is_newest);

  // Until an empty reason is given, data is neither written, removed nor believed to be absent.
  // What lies under ledger/ is exempt, since that is how a node finds out where it is.
  void set_doubt(std::string reason);

  // Until an empty reason is given, refusal() gives this one.
  void set_copy_refusal(std::string reason);

  // Why the node must take no work, or an empty string. It does not block. A bucket that has shown
  // its identity and then stops answering is no reason: workers have their caches.
  [[nodiscard]] std::string refusal() const;

  // Whether the last check found something other than the store, rather than no answer.
  [[nodiscard]] bool is_wrong() const;

  // Whether refusal() is only for a folder that is gone or gives no answer. It does not block.
  [[nodiscard]] bool is_away() const;

  // Tells the store from any copy that was made object by object, or of hard links. It blocks.
  [[nodiscard]] Result<std::string> place();

  // The store at that place, without any of these checks, for finding out what it is. A folder
  // stays the same one, whatever is mounted later. It blocks.
  [[nodiscard]] Result<std::shared_ptr<Store>> unchecked_at(const std::string& place) const;

  // Puts an empty object, but only into a folder that has `neighbour`, whatever is mounted
  // meanwhile. It blocks. Requires: the store is a folder.
  [[nodiscard]] Result<> put_beside(const std::string& key, const std::string& neighbour) const;

  // For how long the store has answered no call of this node's. check() is the way to probe it.
  [[nodiscard]] Duration silence() const { return breaker_.silence(); }

  Result<> put(const std::string& key, std::string_view bytes) override;
  Result<std::string> get(const std::string& key) override;
  Result<std::string> get_range(const std::string& key, uint64_t offset,
                                uint64_t size_bytes) override;
  std::vector<Result<std::string>> get_ranges(std::span<const StoreRange> ranges) override;
  Result<> copy(const std::string& from, const std::string& to) override;
  Result<> remove(const std::string& key) override;
  Result<> remove_markers(const std::string& folder) override;
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override;
  Result<std::vector<std::string>> list_folders(const std::string& folder) override;
  [[nodiscard]] std::optional<std::filesystem::path> file_of(
      const std::string& key) const override {
    return store_->file_of(key);
  }
  [[nodiscard]] size_t puts_at_once() const override { return store_->puts_at_once(); }
  [[nodiscard]] const RangeCache* range_cache() const override { return &range_cache_; }

 private:
  using Outcomes = std::vector<Result<std::string>>;

  struct FailedReads {
    Instant first;
    Instant last;
  };

  struct Expected {
    Stamp stamp;
    Instant since;
    bool is_found = false;
  };

  [[nodiscard]] Result<> check_stamps();
  [[nodiscard]] std::vector<Stamp> stamps_to_find() const;
  [[nodiscard]] Result<> check_no_doubt(const std::string& key) const;
  [[nodiscard]] Result<std::string> unless_unreadable(const std::string& key,
                                                      Result<std::string> bytes);
  [[nodiscard]] Result<> check_unless_trusted();
  [[nodiscard]] Outcomes read_round(std::span<const StoreRange> ranges);
  void confirm_absences(std::span<const StoreRange> ranges, Outcomes& outcomes);

  template <class Call>
  auto between_checks(Call call) -> decltype(call());

  const std::shared_ptr<Store> store_;
  const Kind kind_;
  const std::string location_;
  const std::string cluster_id_;
  const std::function<Instant()> now_;
  const std::string endpoint_;  // Of a bucket.
  CircuitBreaker breaker_{now_};
  RangeCache range_cache_;

  mutable std::mutex mutex_;
  std::map<std::string, FailedReads> unreadable_;  // By key.
  std::string refusal_ = "The node has not yet read its store's identity.";
  bool is_wrong_ = false;
  bool is_away_ = false;
  Instant trusted_until_;
  std::map<uint32_t, Expected> expected_;  // By control node.
  std::string doubt_;
  std::string copy_refusal_;
};

// Fails only on unusable settings. The store need not be there yet.
[[nodiscard]] Result<std::shared_ptr<ClusterStore>> open_cluster_store(
    const StoreSettings& settings, const std::string& cluster_id);

}  // namespace patchcensus
