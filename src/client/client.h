// Talks to a cluster through whichever control node answers.
//
// A frozen node accepts connections and says nothing, so only a short deadline can find it out. A
// slow cluster looks the same, so the deadline doubles each time that all nodes have missed it.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "base/json.h"
#include "client/retry_budget.h"
#include "net/http_client.h"

namespace patchcensus {

struct ClientSettings {
  std::vector<std::string> servers;  // URLs, tried in this order.
  std::string token;
  std::string ca_file;                            // Empty for the system's authorities.
  std::chrono::seconds download_persistence{30};  // How long to go on while it gets no further.
  std::chrono::seconds least_persistence{0};
};

// It may be sent several times.
struct Question {
  std::string method = "GET";
  std::string path;
  std::string_view body;
  std::string idempotency_key;
  std::chrono::milliseconds takes{0};            // How long a healthy node may need.
  std::chrono::milliseconds persistence{8'000};  // How long to go on when no node answers.
};

// May be used from many threads at once.
class ApiClient {
 public:
  explicit ApiClient(ClientSettings settings) : settings_(std::move(settings)) {}

  // From now on, every question and download goes on for at least so long when no node answers.
  // Requires: no other thread uses this client yet.
  void persist_for(std::chrono::seconds time) { settings_.least_persistence = time; }

  // The document of a 2xx answer, which is null if there is none, or else the server's sentence.
  [[nodiscard]] Result<Json> ask(const Question& question);
  [[nodiscard]] Result<std::string> ask_for_text(const Question& question);

  // For a POST that makes something new each time that it is sent. It goes to a node that has just
  // answered, which gets all the time that its store may need.
  [[nodiscard]] Result<Json> create(const std::string& path, std::string_view body = {},
                                    const std::string& idempotency_key = "");

  // Fails if there is no such thing. If the caller has just seen it, what a later try cannot find,
  // an earlier one has deleted.
  [[nodiscard]] Result<> remove(const std::string& path, bool was_there);

  // Gives `take` every byte of a job's output once, even if the stream has to be resumed from
  // another node. Success means that all of it came.
  [[nodiscard]] Result<> fetch_output(const std::string& job_id, const std::string& name,
                                      const std::function<Result<>(std::string_view)>& take);

  // The text of a job's result, resumed in the same way.
  [[nodiscard]] Result<std::string> fetch_result(const std::string& job_id);

  // The answer's body is exactly those bytes of a file. If a node breaks off, the next is asked
  // only for the rest. `version` is the ETag of an earlier range, and it fails if the file has
  // another now.
  [[nodiscard]] Result<HttpResponse> fetch_range(const std::string& path, ByteRange range,
                                                 const std::string& version = "");

  // A client that first tries the server which comes `steps` after this one's current server.
  [[nodiscard]] ApiClient starting_further(size_t steps) const;
  [[nodiscard]] size_t server_count() const { return settings_.servers.size(); }

 private:
  using Try = std::function<Result<HttpResponse>(HttpRequest, std::chrono::milliseconds patience)>;

  [[nodiscard]] Result<HttpResponse> ask_patiently(const Question& question);
  [[nodiscard]] HttpRequest request_for(const Question& question, size_t server) const;
  [[nodiscard]] Result<HttpResponse> persist(const Question& question, const Try& try_once);

  // `is_whole` judges all that was taken, after an answer that has no length.
  [[nodiscard]] Result<HttpResponse> download(const std::string& path,
                                              const std::function<Result<>(std::string_view)>& take,
                                              const std::function<bool(HttpResponse&)>& is_whole);

  ClientSettings settings_;
  std::atomic<size_t> favourite_ = 0;
  RetryBudget budget_;
};

// Its id is put in a URL as one part of the path.
[[nodiscard]] std::string job_path(const std::string& job_id);
[[nodiscard]] std::string output_path(const std::string& job_id, const std::string& name);

}  // namespace patchcensus
