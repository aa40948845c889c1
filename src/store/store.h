// Durable, immutable objects under keys such as "maps/4f1c/0-3.cells": a folder, or an S3 bucket.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace patchcensus {

struct RangeCache;

struct ObjectInfo {
  std::string key;
  uint64_t size_bytes = 0;
  std::string version;  // From S3 alone: the ETag and the time of writing.
};

// A part of an object, as for Store::get_range. With only a key, it is the whole object.
struct StoreRange {
  std::string key;
  uint64_t offset = 0;
  uint64_t size_bytes = UINT64_MAX;

  [[nodiscard]] bool is_whole() const { return offset == 0 && size_bytes == UINT64_MAX; }
};

// Every method may be called from many threads at once, and returns in bounded time.
// Problem::not_found means that the store answered and has no such object. A store that is slow,
// down, full or out of reach gives Problem::unavailable, never not_found.
class Store {
 public:
  virtual ~Store() = default;

  // On success the object survives a loss of power, unless an S3 server confirms what is not yet on
  // its disks. No reader ever sees a part of it.
  [[nodiscard]] virtual Result<> put(const std::string& key, std::string_view bytes) = 0;
  [[nodiscard]] virtual Result<std::string> get(const std::string& key) = 0;

  // So many bytes from `offset` on, or as many as the object has. An offset at its end or beyond
  // may be an error.
  [[nodiscard]] virtual Result<std::string> get_range(const std::string& key, uint64_t offset,
                                                      uint64_t size_bytes) {
    return get(key).map([&](const std::string& bytes) {
      return bytes.substr(std::min<size_t>(offset, bytes.size()), size_bytes);
    });
  }
  [[nodiscard]] Result<std::string> get_prefix(const std::string& key, uint64_t size_bytes) {
    return get_range(key, 0, size_bytes);
  }

  // One outcome for each range, in their order. A bucket is asked for all at once, so the caller
  // waits for one round trip, and holds no core meanwhile (store_wait.h).
  [[nodiscard]] virtual std::vector<Result<std::string>> get_ranges(
      std::span<const StoreRange> ranges);

  // As get() and then put(). On S3 the bytes do not pass through this machine.
  [[nodiscard]] virtual Result<> copy(const std::string& from, const std::string& to) {
    return get(from).and_then([&](const std::string& bytes) { return put(to, bytes); });
  }

  // Where the object would be, if the store is a folder, for those who want only parts of it.
  // Whatever goes wrong with that file, get() has the last word.
  [[nodiscard]] virtual std::optional<std::filesystem::path> file_of(
      const std::string& /*key*/) const {
    return std::nullopt;
  }

  [[nodiscard]] bool is_remote() const { return !file_of("any"); }

  // Where this node keeps what it has read through (read_through.h), or null.
  [[nodiscard]] virtual const RangeCache* range_cache() const { return nullptr; }

  // How many threads are worth starting to put many small objects.
  [[nodiscard]] virtual size_t puts_at_once() const { return 1; }

  // Removing what is not there succeeds.
  [[nodiscard]] virtual Result<> remove(const std::string& key) = 0;

  // Other tools leave empty objects in a bucket that stand for folders. list() leaves those out,
  // but they keep their folders in list_folders(). This removes them, if `folder` has nothing else.
  [[nodiscard]] virtual Result<> remove_markers(const std::string& /*folder*/) { return {}; }

  // All objects below `folder`, which ends in a slash, at any depth, sorted by key. It includes
  // what interrupted puts left behind, so that they can be removed.
  [[nodiscard]] virtual Result<std::vector<ObjectInfo>> list(const std::string& folder) = 0;

  // The names, without slashes, of the folders directly below `folder`.
  [[nodiscard]] virtual Result<std::vector<std::string>> list_folders(
      const std::string& folder) = 0;
};

// For those who take a share of something, such as a store, that outlives them anyway.
template <class Thing>
[[nodiscard]] std::shared_ptr<Thing> borrowed(Thing& thing) {
  return {std::shared_ptr<Thing>(), &thing};
}

struct StoreSettings {
  std::string location;  // A folder that exists, or "s3://bucket/prefix".

  // For S3 alone.
  std::string endpoint;  // Such as "https://s3.example.org".
  std::string region = "us-east-1";
  std::string access_key;
  std::string secret_key;
  std::string ca_file;  // Empty for the system's authorities.

  // Without an access key, these say where a node gets its keys: from one of AWS's profiles, or
  // from wherever AWS's tools would (s3/key_search.h). With neither, requests are anonymous.
  // `cluster init` and `up` turn `find_keys` on for a store that is given no lasting keys. It is
  // off for a source, which would see who the node is. See journal/finding-keys.md.
  std::string profile;
  bool find_keys = false;

  // Names the bucket in the host, not in the path. That gains no time, and is off because it needs
  // a DNS name for each bucket. Turn it on for a server that demands it. The same journal entry.
  bool virtual_hosts = false;

  // Agrees to pay for requests and transfer, which is why it is off. Turn it on for a bucket whose
  // owner demands it. The same journal entry.
  bool requester_pays = false;

  [[nodiscard]] bool looks_for_keys() const {
    return access_key.empty() && (find_keys || !profile.empty());
  }
};

// How imports reach s3:// URLs. Of those whose location holds a URL, the longest counts.
using S3Sources = std::vector<StoreSettings>;

[[nodiscard]] bool is_s3(const StoreSettings& store);

[[nodiscard]] Result<std::shared_ptr<Store>> open_store(const StoreSettings& settings);

}  // namespace patchcensus
