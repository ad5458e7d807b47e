- name: Require that a rollback has not been overtaken by a finalization
  ansible.builtin.command: "{{ settings.command }} upgrade status --json"
  register: format_check
  when: program.newest_format < cluster.newest_format | int
  failed_when: format_check.rc != 0 or (format_check.stdout | from_json).active_format > program.newest_format
  changed_when: false
  delegate_to: localhost
  run_once: true
