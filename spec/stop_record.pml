/* A design that is not built: the last member of a column proves after its restart that it is no
 * old image, by a record outside its disk. Run check_model.py to verify it. */

#define NONE 255
#define WRITE_COUNT 2

byte saved_count, disk_count; /* The writes that were reported as saved, and those on the disk. */
byte disk_token, start_count;
byte record = NONE;           /* In the state directory, or in etcd. */
bool is_running = true, is_trusted = true;
bool has_image;
byte image_count, image_token, image_record;

#ifdef WITHOUT_CLEAN_STOP
#define IS_PROVEN (record == disk_token) /* A token per start, which would also cover a crash. */
#else
#define IS_PROVEN (record == disk_count) /* A digest of the content at a clean stop. */
#endif

active proctype run_steps() {
end:
  do
  :: d_step { is_running && is_trusted && saved_count < WRITE_COUNT; saved_count++; disk_count++ }
  :: d_step { is_running; is_running = false }
#ifndef WITHOUT_CLEAN_STOP
  :: d_step { is_running && is_trusted; is_running = false; record = disk_count }
#endif
  /* A start. */
  :: atomic {
       !is_running && start_count < 3;
       start_count++;
       is_running = true;
       bool saved_data_survives = !IS_PROVEN || disk_count == saved_count;
       assert(saved_data_survives);
       /* Otherwise a comparison with another member, while one works, completes it. */
       if
       :: IS_PROVEN -> is_trusted = true
       :: !IS_PROVEN -> is_trusted = false
       :: !IS_PROVEN -> is_trusted = true; disk_count = saved_count
       fi;
#if defined(WITHOUT_CLEAN_STOP)
       disk_token = start_count;
       record = (is_trusted -> start_count : NONE)
#elif defined(WITHOUT_ETCD_AT_START)
       if :: record = NONE :: skip fi
#else
       record = NONE
#endif
     }
  :: d_step {
       !has_image; has_image = true;
       image_count = disk_count; image_token = disk_token; image_record = record
     }
  :: d_step {
       has_image && !is_running; disk_count = image_count; disk_token = image_token;
#ifdef WITHOUT_RECORD_IN_ETCD
       record = image_record /* The image has the whole host. */
#endif
     }
  od
}
