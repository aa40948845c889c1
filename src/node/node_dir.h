// A node's folder, which is all of its disk.
//
//     lock       held by the one process that uses the folder
//     note       how the last process ended, or how this one is about to
//     crash      the job that last crashed a control node (last_words.h)
//     tls/       the configuration's certificates, as the files that libraries want
//     ledger/    etcd's data, on a control node
//     ledger.former/  the same from before a rejoin, until the node votes again
//     trial/     briefly, an empty ledger that shows whether etcd can run at all
//     restored/  a restored ledger, until it takes over the store (backup.h)
//     founding/  briefly, a copy from which the ledger is founded anew (founding.h)
//     audit.db   briefly, a copy of a ledger that is being checked for damage
//     engine/    the NATS server's, of which nothing needs keeping
//     cache/     a worker's copies of stored objects
#pragma once

#include <chrono>
#include <filesystem>

#include "engine/nats_engine.h"
#include "net/http_client.h"
#include "node/config.h"

namespace patchcensus {

// Held until it is destroyed or the process ends.
class FileLock {
 public:
  // Problem::conflict if another process holds it for longer than `patience`.
  [[nodiscard]] static Result<FileLock> take(const std::filesystem::path& file,
                                             std::chrono::milliseconds patience);

  FileLock(FileLock&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~FileLock();

 private:
  explicit FileLock(int descriptor) : descriptor_(descriptor) {}
  int descriptor_;
};

// With its parents. Only its owner may enter a folder that this makes.
[[nodiscard]] Result<> make_private_folder(const std::filesystem::path& folder);
[[nodiscard]] Result<> remove_folder(const std::filesystem::path& folder);
[[nodiscard]] Result<> copy_folder(const std::filesystem::path& from,
                                   const std::filesystem::path& to);

// In place of whatever is there.
[[nodiscard]] Result<> move_folder(const std::filesystem::path& from,
                                   const std::filesystem::path& to);

// Makes the folder ready, whatever it held, and keeps other processes out of it.
[[nodiscard]] Result<FileLock> claim_node_dir(const Config& config);

// Leaves a note for the node's next process, in place of any other. It is not synced and errors are
// ignored, because a note that is lost only makes a job's failure take longer to be seen.
void keep_note(const Config& config, const std::string& note);

// What the last process left, or nothing. Taking it removes it.
[[nodiscard]] std::string read_note(const Config& config);
[[nodiscard]] std::string take_note(const Config& config);

// Writes what the two functions below name. Claiming the folder does this too.
[[nodiscard]] Result<> write_tls_files(const Config& config);
[[nodiscard]] TlsFiles tls_files(const Config& config);
[[nodiscard]] TlsFiles ledger_tls_files(const Config& config);  // See node/release.h.

// How this node reaches the lanes, at an address that no earlier process had.
[[nodiscard]] NatsSettings engine_settings(const Config& config);

}  // namespace patchcensus
