// The socket between a node and one of its sandboxes. A message is its kind, its length and its
// body.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace patchcensus {

class Channel {
 public:
  // The node sends a request, and the sandbox ends it with a value or an error. Meanwhile it may
  // send requests of its own, which the node answers likewise.
  enum class Kind : uint8_t { request, value, error };

  struct Message {
    Kind kind = Kind::request;
    std::string body;

    // Requires: it is no request.
    [[nodiscard]] Result<std::string> outcome() &&;
  };

  // `may_go_on` is asked every few milliseconds while a message is awaited or under way.
  explicit Channel(int descriptor, std::function<bool()> may_go_on = nullptr)
      : descriptor_(descriptor), may_go_on_(std::move(may_go_on)) {}
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  // After any of these has failed, the channel is of no further use.
  [[nodiscard]] bool send(Kind kind, std::string_view body);
  [[nodiscard]] bool send(const Result<std::string>& outcome);
  [[nodiscard]] std::optional<Message> receive(uint64_t most_bytes);

  // Whether the other end has sent something that is no message, or too long.
  [[nodiscard]] bool has_met_nonsense() const { return has_met_nonsense_; }

 private:
  [[nodiscard]] bool send_bytes(std::string_view bytes);
  [[nodiscard]] bool receive_bytes(std::string& bytes, uint64_t count);
  [[nodiscard]] bool wait_for(short event);

  int descriptor_;
  std::function<bool()> may_go_on_;
  bool has_met_nonsense_ = false;
};

}  // namespace patchcensus
