# Asks whichever control node answers. Only requests that may safely be repeated come here.

usual_retry_seconds <- 30

# An acknowledged job outlives any outage, so it is worth waiting for longer than a new one.
outage_seconds <- 300

slowest_bytes_per_second <- 20000
quickly_sent_bytes <- 64 * 2^10
most_buffered_bytes <- 6 * 2^20

ask <- function(cluster, path, ...) {
  file <- tempfile()
  on.exit(unlink(file))
  fetch(cluster, path, file, ...)
  read_answer(file)
}

# The file appears whole or not at all.
download <- function(cluster, path, file) {
  staged <- tempfile(".patchcensus-", dirname(file))
  on.exit(unlink(staged))
  if (!file.create(staged, showWarnings = FALSE)) refuse("Cannot write in ", dirname(file), ".")
  fetch(cluster, path, staged, takes_seconds = 10, retry_seconds = outage_seconds, begun = new.env())
  if (!file.rename(staged, file)) refuse("Cannot write ", file, ".")
}

# Stays with the node that answers, and grows more patient each time that all have failed.
fetch <- function(cluster, path, file, takes_seconds = 0, retry_seconds = usual_retry_seconds, ...) {
  since <- Sys.time()
  most_bytes <- 0
  patience <- if (is_spent(cluster)) 5 else 2
  pauses <- 0
  tries <- 0
  next_try <- function() tries <<- tries + 1
  repeat {
    bytes_before <- most_bytes
    for (attempt in seq_along(cluster$servers)) {
      trouble <- ask_first_node(cluster, path, file, takes_seconds + patience, ..., next_try = next_try)
      if (is.null(trouble)) {
        note_success(cluster)
        return(invisible())
      }
      if (!note_failure(cluster) && attempt < length(cluster$servers)) {
        Sys.sleep(pause_seconds(pauses))
        pauses <- pauses + 1
      }
      cluster$servers <- c(cluster$servers[-1], cluster$servers[1])
      # The time that a download spends in getting further than before does not count.
      bytes <- max(0, if (is.null(trouble$is_refusal) && !isTRUE(trouble$is_silence)) file.size(file), na.rm = TRUE)
      if (bytes > most_bytes) {
        since <- Sys.time()
        pauses <- 0
      }
      most_bytes <- max(most_bytes, bytes)
    }
    # One that keeps breaking off at the same place is no outage.
    if (bytes > 0 && most_bytes == bytes_before && grepl("/outputs/|/result$", path)) check_output(cluster, path)
    seconds <- if (bytes > 0) min(retry_seconds, usual_retry_seconds) else retry_seconds
    pause <- trouble$pause + pause_seconds(pauses)
    if (Sys.time() + pause > since + seconds) refuse(trouble$sentence)
    Sys.sleep(pause)
    pauses <- pauses + 1
    patience <- min(2 * patience, 30)
  }
}

# A stream cannot say why it broke off. This is refused with the reason, if the output or result is damaged.
check_output <- function(cluster, path) {
  file <- tempfile()
  on.exit(unlink(file))
  ask_first_node(cluster, paste0(path, "?check=1"), file, usual_retry_seconds)
}

# We cannot see how much of a body has arrived, as the kernel or a tunnel may hold megabytes. So if
# a large one fails on a node that answers a small request, the line is given its time.
ask_first_node <- function(cluster, path, file, silent_seconds, body = NULL, key = NULL, visitor = NULL,
                           next_try = function() 1, begun = NULL) {
  if (is.character(body)) body <- as_bytes(body)
  send <- function(path, seconds, ...) {
    request <- new_request(cluster, seconds, ..., visitor = visitor, try_number = next_try())
    try_node(paste0(cluster$servers[1], path), request, file, begun)
  }
  trouble <- send(path, silent_seconds, body, key)
  bytes <- length(body)
  if (is.null(trouble) || !is.null(trouble$is_refusal) || bytes <= quickly_sent_bytes) return(trouble)
  if (!is.null(send("/v1/me", 5))) return(trouble)
  send(path, silent_seconds + ceiling(min(bytes, most_buffered_bytes) / slowest_bytes_per_second), body, key)
}

# Each has a connection of its own. curl keeps one pool for the whole session, and processes that
# were forked from it, as by mclapply, would share a socket and read each other's answers.
new_request <- function(cluster, silent_seconds, body = NULL, key = NULL, visitor = NULL, try_number = 1) {
  handle <- curl::new_handle(connecttimeout = silent_seconds, low_speed_time = silent_seconds,
                             low_speed_limit = 1, followlocation = FALSE,
                             fresh_connect = TRUE, forbid_reuse = TRUE)
  if (nzchar(cluster$ca_file)) curl::handle_setopt(handle, cainfo = cluster$ca_file)
  if (!is.null(body)) curl::handle_setopt(handle, copypostfields = body)
  headers <- c(Authorization = paste("Bearer", cluster$token), "Idempotency-Key" = key,
               "Patchcensus-Try" = if (!is.null(key)) paste0(key, "/", try_number),
               "Patchcensus-Visitor" = unname(visitor), "Content-Type" = "application/json")
  curl::handle_setheaders(handle, .list = as.list(headers))
}

# NULL if the answer is in the file. If another try may help, a sentence and a pause in seconds.
# `begun` is an environment, in which a download that can be resumed keeps its file's tag.
try_node <- function(url, handle, file, begun = NULL) {
  force(handle)  # An error in making the request is no outage.
  received <- file
  if (!is.null(begun$version)) {
    received <- paste0(file, "-rest")
    on.exit(unlink(received))
    curl::handle_setopt(handle, range = sprintf("%.0f-", file.size(file)), accept_encoding = "identity")
  }
  answer <- tryCatch(curl::curl_fetch_disk(url, received, handle), error = conditionMessage)
  head <- curl::handle_data(handle)
  has_begun <- head$status_code %in% 200:299 && has_whole_head(head)
  if (has_begun && !is.null(begun)) keep_received(received, file, curl::parse_headers_list(head$headers), begun)
  if (is.list(answer) && !has_whole_head(answer)) answer <- "it broke off"
  if (is.character(answer)) {
    if (grepl("aborted by an application callback", answer)) interrupt_again()
    if (grepl("Fail(ed|ure) writing (body|output|received data)", answer)) refuse_full_disk(file)
    if (grepl("certificate", answer)) {
      refuse("The certificate of ", url, " is not trusted; give the cluster's ca.pem as ca_file, ",
             "and use the host's name as the cluster knows it.")
    }
    return(list(sentence = paste0("No control node answers; check ", url, " (", answer, ")."),
                pause = 0, is_silence = !has_begun))
  }
  headers <- curl::parse_headers_list(answer$headers)
  if (answer$status_code %in% 200:299) {
    if (is_whole(file, headers)) return(NULL)
    if (!can_grow(file)) refuse_full_disk(file)
    return(list(sentence = paste0("The download of ", url, " keeps breaking off."), pause = 1))
  }
  detail <- tryCatch(jsonlite::read_json(received)[["detail"]], error = function(...) NULL)
  sentence <- c(detail, paste0(url, " answered ", answer$status_code, "; is it a control node?"))[1]
  if (!answer$status_code %in% c(429, 502:504)) refuse(sentence)
  pause <- suppressWarnings(as.numeric(headers[["retry-after"]]))
  list(sentence = sentence, pause = max(pause, 0, na.rm = TRUE), is_refusal = TRUE)
}

# curl takes the end of the stream for the end of the head.
has_whole_head <- function(answer) grepl("\n\r?\n", rawToChar(answer$headers), useBytes = TRUE)

# A proxy may send the whole file in place of its rest.
keep_received <- function(received, file, headers, begun) {
  version <- sub("^W/", "", headers[["etag"]])
  range <- headers[["content-range"]]
  if (!is.null(range) && !(identical(version, begun$version) && startsWith(range, sprintf("bytes %.0f-", file.size(file))))) {
    refuse("The job's file changed while it was being fetched, as it may when a cluster is restored; fetch it again.")
  }
  if (received != file) {
    bytes <- file.size(received) + if (is.null(range)) 0 else file.size(file)
    suppressWarnings(if (is.null(range)) file.rename(received, file) else file.append(file, received))
    if (!isTRUE(file.size(file) == bytes)) refuse_full_disk(file)
  }
  # A proxy that compresses gives that form another tag than the ranges have.
  has_ranges <- length(version) == 1 && is.null(headers[["content-encoding"]]) &&
    (!is.null(range) || identical(headers[["accept-ranges"]], "bytes"))
  begun$version <- if (has_ranges && isTRUE(file.size(file) < as.numeric(headers[["file-bytes"]]))) version
}

# The user does not know the hidden folder in which a map is staged.
refuse_full_disk <- function(file) {
  folder <- sub("/[.]patchcensus-partial-[^/]*$", "", dirname(file))
  refuse("Cannot write in ", folder, "; is the disk full?")
}

# curl does not report it if only its last write fails, and the file then looks as if it broke off.
can_grow <- function(file) {
  bytes <- file.size(file)
  try(suppressWarnings(cat("x", file = file, append = TRUE)), silent = TRUE)
  has_grown <- isTRUE(file.size(file) > bytes)
  if (has_grown) {
    stream <- file(file, "r+b")
    on.exit(close(stream))
    seek(stream, bytes, rw = "write")
    truncate(stream)
  }
  has_grown
}

# curl takes an interrupt for itself, and reports it as an error.
interrupt_again <- function() {
  signalCondition(structure(list(), class = c("interrupt", "condition")))
  invokeRestart("abort")
}

# Behind a proxy, a stream that broke off may just end. Its headers or its JSON say how long it is.
is_whole <- function(file, headers) {
  if (!is.null(bytes <- headers[["file-bytes"]])) return(file.size(file) == as.numeric(bytes))
  has_length <- any(c("content-length", "transfer-encoding") %in% names(headers))
  if (!has_length && isTRUE(grepl("^application/json", headers[["content-type"]]))) {
    return(isTRUE(jsonlite::validate(as_text(bytes_in(file)))))
  }
  is.null(rows <- headers[["patch-count"]]) || count_lines(file) == as.numeric(rows) + 1
}

count_lines <- function(file) {
  stream <- file(file, "rb")
  on.exit(close(stream))
  lines <- 0
  while (length(bytes <- readBin(stream, "raw", 2^20)) > 0) lines <- lines + sum(bytes == 10)
  lines
}
