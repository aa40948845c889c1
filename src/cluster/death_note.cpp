#include "cluster/death_note.h"

#include "base/bytes.h"

namespace patchcensus {
namespace {

constexpr std::string_view opening_of_error =
    "The workers that took one task of this job were killed ";
constexpr std::string_view opening_of_crash = "The task for the region ";
constexpr std::string_view words_of_crash = " crashed the workers that took it";

}  // namespace

Error killed_over_budget(const std::string& worker_name) {
  return {Problem::failed, fmt::format("{}while over their memory budget, the last of them {}; ask "
                                       "for fewer regions or metrics, "
                                       "or choose a smaller --window.",
                                       opening_of_error, worker_name)};
}

Error killed_by_the_kernel(const std::string& worker_name) {
  return {Problem::failed,
          fmt::format("{}as their machines ran out of memory, the last of them {}; "
                      "give the workers more, or lower task_memory_bytes.",
                      opening_of_error, worker_name)};
}

bool is_killed_over_budget(const Error& error) {
  return error.message.starts_with(opening_of_error);
}

Error crashed_in(const std::string& region, const std::string& worker_name) {
  return {Problem::failed, fmt::format("{}{}{}, the last of them {}; see that worker's log.",
                                       opening_of_crash, region, words_of_crash, worker_name)};
}

bool is_death_of_worker(const Error& error) {
  return is_killed_over_budget(error) || (error.message.starts_with(opening_of_crash) &&
                                          error.message.find(words_of_crash) != std::string::npos);
}

constexpr FormatTag note_tag = "PCdie001";

std::string encode_death_note(const std::vector<UnsentMessage>& messages,
                              std::optional<uint64_t> kernel_kills) {
  if (messages.empty()) return "";
  Writer out;
  out.number(messages.size());
  for (const auto& [lane, address, bytes] : messages) {
    out.number(lane);
    out.text(address);
    out.text(bytes);
  }
  if (kernel_kills) out.number(*kernel_kills);
  return seal(note_tag, out.take());
}

std::vector<UnsentMessage> decode_death_note(std::string_view note, uint64_t kernel_kills) {
  const auto body = unseal(note_tag, note);
  if (!body) return {};
  Reader in(*body);
  std::vector<UnsentMessage> messages(in.count());
  for (UnsentMessage& message : messages) {
    message = {static_cast<Lane>(in.number()), std::string(in.text()), std::string(in.text())};
  }
  if (!in.at_end() && kernel_kills <= in.number()) return {};
  return messages;
}

}  // namespace patchcensus
