// Carries messages that are too large for NATS, in chunks.
//
//     chunk:  the message's size | the chunk's offset | bytes        answer:  bytes received so far
//
// The sender stays at most one window ahead of the answers. So the server holds little for a slow
// or frozen receiver, and small messages never queue behind a large one. A transfer's chunks share
// a reply subject, which names the transfer. One that stands still for a minute is forgotten: by
// then the server has dropped whichever side was frozen.
//
// The receiver also holds its answers back while other large messages are arriving. A hundred
// workers that answer one lead at once then take turns, and each that waits costs it one window.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/memory_meter.h"
#include "engine/nats_connection.h"

namespace patchcensus {

// A subject at which a process takes answers begins with this.
inline constexpr std::string_view inbox_prefix = "in.";

inline constexpr size_t chunk_bytes = 128 << 10;
inline constexpr size_t window_bytes = 2 << 20;

// Messages that wait for their receivers count with the tasks' memory (base/memory_meter.h). This
// says whether they hold over a quarter of its limit. A process should then make no more of them,
// and a transfer is forgotten once its receiver has been silent for a few seconds.
[[nodiscard]] bool is_behind_with_sending();

class ChunkSender {
 public:
  // Answers come to subjects that begin with `inbox`. Like a receiver, it holds three messages of
  // `most_bytes`, and beyond that drops the one that has stood still longest.
  ChunkSender(NatsConnection& connection, std::string inbox, uint64_t most_bytes = 1 << 30)
      : connection_(connection), inbox_(std::move(inbox)), most_bytes_(most_bytes) {}
  ChunkSender(const ChunkSender&) = delete;
  ChunkSender& operator=(const ChunkSender&) = delete;
  ~ChunkSender() { count_as_unsent(0); }

  void send(std::string subject, std::string message, Instant now);
  void take_answer(const Incoming& answer, Instant now);
  void forget_stalled(Instant now);  // Call it after the two above, and often.
  [[nodiscard]] bool idle() const { return transfers_.empty(); }

 private:
  struct Transfer {
    std::string subject;
    std::string message;
    size_t sent_bytes = 0;
    Instant moved_at;
  };
  using Transfers = std::map<std::string, Transfer, std::less<>>;

  [[nodiscard]] uint64_t held_bytes() const;
  void count_as_unsent(uint64_t bytes);
  void make_room_for(uint64_t size_bytes);
  void send_up_to(Transfers::iterator place, size_t end_bytes);

  NatsConnection& connection_;
  const std::string inbox_;
  const uint64_t most_bytes_;
  uint64_t transfers_begun_ = 0;
  Transfers transfers_;
  uint64_t counted_bytes_ = 0;
  MemoryMeter::Part part_;
};

class ChunkReceiver {
 public:
  // It drops a message of over `most_bytes`. All the receivers of a process together hold three
  // times that at most.
  ChunkReceiver(NatsConnection& connection, uint64_t most_bytes)
      : connection_(connection), most_bytes_(most_bytes) {}

  // The whole message, if this was its last chunk.
  [[nodiscard]] std::optional<std::string> take_chunk(const Incoming& chunk, Instant now);
  void forget_stalled(Instant now);

  // Lets the transfers go on whose turn has come. Call it after taking chunks, and often.
  void give_turns(Instant now);

 private:
  // One whose sender has stopped in its turn is idle, and waits again with its next chunk.
  enum class Pace { idle, waiting, moving };

  // It counts with its whole size from its first chunk on.
  struct Transfer {
    explicit Transfer(uint64_t size);
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer();

    uint64_t size_bytes;
    std::string message;
    Instant moved_at;
    Pace pace = Pace::idle;
    Instant waits_since;
  };

  [[nodiscard]] bool make_room_for(uint64_t size_bytes);
  void answer(const std::string& name, uint64_t received_bytes);

  NatsConnection& connection_;
  const uint64_t most_bytes_;
  std::map<std::string, Transfer, std::less<>> transfers_;
};

}  // namespace patchcensus
