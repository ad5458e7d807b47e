# Sets the fact cluster of localhost. The status needs half of the nodes, but no shard.
- name: Request the status
  ansible.builtin.command: "{{ settings.command }} status --json"
  register: status_document
  changed_when: false
  delegate_to: localhost
  run_once: true

- name: Keep what the hosts need
  vars:
    status: "{{ status_document.stdout | from_json }}"
  ansible.builtin.set_fact:
    cluster:
      id: "{{ status.cluster_id }}"
      active_format: "{{ status.active_format }}"
      newest_format: "{{ status.node_health | map(attribute='program_format', default=0) | max }}"
      unreachable_ids: "{{ status.node_health | rejectattr('is_reachable') | map(attribute='id') | list }}"
  delegate_to: localhost
  delegate_facts: true
  run_once: true
