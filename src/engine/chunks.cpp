#include "engine/chunks.h"

#include <algorithm>
#include <atomic>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace patchcensus {
namespace {

constexpr auto longest_standstill = std::chrono::seconds(60);
constexpr auto longest_standstill_if_behind = std::chrono::seconds(5);
constexpr uint64_t largest_messages_at_once = 3;

// On one lane. A message that is larger goes alone.
constexpr uint64_t most_moving_bytes = 64 << 20;
constexpr auto longest_pause_in_a_turn = std::chrono::seconds(1);
constexpr auto reassure_every = longest_standstill_if_behind / 5;

std::atomic<uint64_t> unfinished_bytes = 0;  // On all lanes.
std::atomic<uint64_t> unsent_bytes = 0;      // Likewise.

// So that the number of transfers has a limit too.
uint64_t charge_for(uint64_t size_bytes) {
  return std::max<uint64_t>(size_bytes, chunk_bytes);
}

template <class Transfers>
void erase_stalled(Transfers& transfers, Instant now, Duration longest) {
  std::erase_if(transfers, [&](const auto& item) { return now - item.second.moved_at > longest; });
}

template <class Transfers>
auto stillest_of(Transfers& transfers) {
  return std::ranges::min_element(transfers, {},
                                  [](const auto& item) { return item.second.moved_at; });
}

}  // namespace

bool is_behind_with_sending() {
  return unsent_bytes > limit_of_all_tasks_bytes() / 4;
}

void ChunkSender::send(std::string subject, std::string message, Instant now) {
  make_room_for(message.size());
  const std::string name = inbox_ + std::to_string(++transfers_begun_);
  Transfer transfer{.subject = std::move(subject), .message = std::move(message), .moved_at = now};
  send_up_to(transfers_.emplace(name, std::move(transfer)).first, window_bytes);
}

uint64_t ChunkSender::held_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [name, transfer] : transfers_) bytes += transfer.message.size();
  return bytes;
}

void ChunkSender::count_as_unsent(uint64_t bytes) {
  unsent_bytes += bytes - std::exchange(counted_bytes_, bytes);
  part_.set(static_cast<int64_t>(bytes));
}

void ChunkSender::make_room_for(uint64_t size_bytes) {
  size_bytes += held_bytes();
  while (!transfers_.empty() && size_bytes > largest_messages_at_once * most_bytes_) {
    size_bytes -= transfers_.extract(stillest_of(transfers_)).mapped().message.size();
  }
}

void ChunkSender::take_answer(const Incoming& answer, Instant now) {
  const auto place = transfers_.find(answer.subject);
  if (place == transfers_.end()) return;
  Reader reader(answer.bytes);
  const uint64_t received_bytes = reader.number_up_to(place->second.sent_bytes);
  if (answer.status != 0 || !reader.finished()) {
    transfers_.erase(place);  // Nobody has that address.
    return;
  }
  place->second.moved_at = now;
  send_up_to(place, received_bytes + window_bytes);
}

void ChunkSender::forget_stalled(Instant now) {
  erase_stalled(transfers_, now,
                is_behind_with_sending() ? longest_standstill_if_behind : longest_standstill);
  count_as_unsent(held_bytes());
}

void ChunkSender::send_up_to(Transfers::iterator place, size_t end_bytes) {
  auto& [name, transfer] = *place;
  const std::string_view message = transfer.message;
  while (transfer.sent_bytes < std::min(end_bytes, message.size())) {
    const std::string_view bytes = message.substr(transfer.sent_bytes, chunk_bytes);
    Writer chunk;
    chunk.number(message.size());
    chunk.number(transfer.sent_bytes);
    chunk.text(bytes);
    connection_.publish({transfer.subject, name, chunk.take()});
    transfer.sent_bytes += bytes.size();
  }
  if (transfer.sent_bytes == message.size()) transfers_.erase(place);
}

ChunkReceiver::Transfer::Transfer(uint64_t size) : size_bytes(size) {
  message.reserve(size_bytes);
  unfinished_bytes += charge_for(size_bytes);
}

ChunkReceiver::Transfer::~Transfer() {
  unfinished_bytes -= charge_for(size_bytes);
}

std::optional<std::string> ChunkReceiver::take_chunk(const Incoming& chunk, Instant now) {
  // Or else a worker could have a control node publish, with its rights, wherever it liked.
  if (!chunk.reply.starts_with(inbox_prefix)) return std::nullopt;
  Reader reader(chunk.bytes);
  const uint64_t size_bytes = reader.number_up_to(most_bytes_);
  const uint64_t offset = reader.number_up_to(size_bytes);
  const std::string_view bytes = reader.text();
  if (!reader.finished() || bytes.size() > size_bytes - offset) return std::nullopt;
  if (offset == 0) {
    const std::string name(chunk.reply);
    transfers_.erase(name);
    if (make_room_for(size_bytes)) transfers_.try_emplace(name, size_bytes);
  }
  const auto place = transfers_.find(chunk.reply);
  if (place == transfers_.end()) return std::nullopt;  // Its beginning came before we connected.
  Transfer& transfer = place->second;
  if (transfer.size_bytes != size_bytes || transfer.message.size() != offset) return std::nullopt;
  transfer.message += bytes;
  transfer.moved_at = now;
  if (transfer.message.size() == size_bytes) {
    return std::move(transfers_.extract(place).mapped().message);
  }
  if (offset + window_bytes >= size_bytes) return std::nullopt;  // The rest is on its way already.
  if (transfer.pace == Pace::moving) answer(place->first, transfer.message.size());
  if (transfer.pace == Pace::idle) {
    transfer.pace = Pace::waiting;
    transfer.waits_since = now;
  }
  return std::nullopt;
}

void ChunkReceiver::answer(const std::string& name, uint64_t received_bytes) {
  Writer out;
  out.number(received_bytes);
  connection_.publish_first({.subject = name, .bytes = out.take()});
}

void ChunkReceiver::give_turns(Instant now) {
  uint64_t moving_bytes = 0;
  std::vector<decltype(transfers_)::value_type*> waiting;
  for (auto& entry : transfers_) {
    Transfer& transfer = entry.second;
    if (transfer.pace == Pace::waiting) waiting.push_back(&entry);
    if (transfer.pace != Pace::moving) continue;
    if (now - transfer.moved_at > longest_pause_in_a_turn) {
      transfer.pace = Pace::idle;
    } else {
      moving_bytes += transfer.size_bytes;
    }
  }
  std::ranges::stable_sort(waiting, {},
                           [](const auto* entry) { return entry->second.waits_since; });
  bool is_full = false;
  for (auto* entry : waiting) {
    auto& [name, transfer] = *entry;
    is_full |= moving_bytes > 0 && moving_bytes + transfer.size_bytes > most_moving_bytes;
    if (is_full && now - transfer.moved_at < reassure_every) continue;
    transfer.moved_at = now;
    // An answer of zero asks for nothing, but keeps the sender from forgetting the transfer.
    answer(name, is_full ? 0 : transfer.message.size());
    if (is_full) continue;
    transfer.pace = Pace::moving;
    moving_bytes += transfer.size_bytes;
  }
}

void ChunkReceiver::forget_stalled(Instant now) {
  erase_stalled(transfers_, now, longest_standstill);
}

// Past the ceiling, the transfer that has stood still longest is the likeliest to be dead.
bool ChunkReceiver::make_room_for(uint64_t size_bytes) {
  while (unfinished_bytes + charge_for(size_bytes) > largest_messages_at_once * most_bytes_) {
    if (transfers_.empty()) return false;
    transfers_.erase(stillest_of(transfers_));
  }
  return true;
}

}  // namespace patchcensus
