// Lets a program that was interrupted clear a folder which its other threads are still filling.
#pragma once

namespace patchcensus {

// Held by a thread while it adds a file or a folder that an interrupt must remove. One at a time.
class FileCreation {
 public:
  FileCreation();
  ~FileCreation();
  FileCreation(const FileCreation&) = delete;
  FileCreation& operator=(const FileCreation&) = delete;
};

// Waits briefly for the files that are being added. A thread that begins another sleeps for ever.
void stop_file_creation();

}  // namespace patchcensus
