#include "node/logging.h"

#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/json.h"
#include "base/printable.h"
#include "base/timestamp.h"

namespace patchcensus {
namespace {

constexpr size_t lines_in_waiting = 4'096;

std::string_view job_named_in(std::string_view sentence) {
  constexpr size_t id_digits = 16;
  for (const std::string_view word : {"Job ", "job "}) {
    const size_t at = sentence.find(word);
    if (at == std::string_view::npos) continue;
    const std::string_view rest = sentence.substr(at + word.size());
    const std::string_view digits = rest.substr(0, rest.find_first_not_of("0123456789abcdef"));
    if (digits.size() == id_digits) return digits;
  }
  return {};
}

class JsonLines final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& line) override {
    const auto view = [](auto text) { return std::string_view(text.data(), text.size()); };
    const int64_t ms = entry.time.time_since_epoch() / std::chrono::milliseconds(1);
    Json fields = {{"time", rfc3339(ms)},
                   {"level", view(spdlog::level::to_string_view(entry.level))},
                   {"node", view(entry.logger_name)}};
    if (const auto job = job_named_in(view(entry.payload)); !job.empty()) fields["job"] = job;
    fields["message"] = view(entry.payload);
    line.append(printable(fields.dump(-1, ' ', false, Json::error_handler_t::replace)) + '\n');
  }

  [[nodiscard]] std::unique_ptr<formatter> clone() const override {
    return std::make_unique<JsonLines>();
  }
};

// A message may quote a user, who must not be able to forge a line or to drive the terminal.
class PrintableMessage final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& entry, const std::tm& /*time*/,
              spdlog::memory_buf_t& line) override {
    line.append(printable({entry.payload.data(), entry.payload.size()}));
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<PrintableMessage>();
  }
};

bool wants_plain_lines() {
  const char* choice = std::getenv("PATCHCENSUS_LOG");
  return choice ? std::string_view(choice) == "plain" : isatty(STDERR_FILENO) != 0;
}

}  // namespace

void start_logging(const std::string& node_name) {
  const auto sink = std::make_shared<spdlog::sinks::stderr_sink_mt>();
  if (wants_plain_lines()) {
    auto plain = std::make_unique<spdlog::pattern_formatter>();
    plain->add_flag<PrintableMessage>('*').set_pattern("%T.%e %-7l %*");
    sink->set_formatter(std::move(plain));
  } else {
    sink->set_formatter(std::make_unique<JsonLines>());
  }
  spdlog::init_thread_pool(lines_in_waiting, 1);
  const auto logger = std::make_shared<spdlog::async_logger>(
      node_name, sink, spdlog::thread_pool(), spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(spdlog::get_level());
  spdlog::set_default_logger(logger);
}

// Once the thread has taken the flush from its queue, it has written all that came before.
void finish_logging() {
  using namespace std::chrono_literals;
  spdlog::default_logger()->flush();
  for (auto waited = 0ms; waited < 1s && spdlog::thread_pool()->queue_size() > 0; waited += 2ms)
    std::this_thread::sleep_for(2ms);
}

}  // namespace patchcensus
